<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.chainfs</groupId>
    <artifactId>chainfs</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>chainfs-hadoop</artifactId>
  <description>Hadoop FileSystem connector.</description>

  <properties>
    <hadoop.version>3.5.0</hadoop.version>
  </properties>

  <dependencies>
    <!-- First, so that the tests' cluster launcher finds the unshaded classes. -->
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-client</artifactId>
    </dependency>
    <!-- For builds that end before the client is shaded. -->
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-transport</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-common</artifactId>
      <version>${hadoop.version}</version>
      <scope>provided</scope>
      <exclusions>
        <exclusion>
          <groupId>org.slf4j</groupId>
          <artifactId>slf4j-reload4j</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.apache.curator</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.apache.zookeeper</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-common</artifactId>
      <version>${hadoop.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <!-- Hadoop's contract tests are not binary-compatible with later releases. -->
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.12.2</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <shadedArtifactAttached>true</shadedArtifactAttached>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <artifactSet>
                <includes>
                  <include>io.chainfs:chainfs-client</include>
                </includes>
              </artifactSet>
              <relocations>
                <!-- An application can use another version of the client beside this jar. -->
                <relocation>
                  <pattern>io.chainfs.</pattern>
                  <shadedPattern>io.chainfs.hadoop.internal.</shadedPattern>
                  <excludes>
                    <exclude>io.chainfs.hadoop.**</exclude>
                  </excludes>
                </relocation>
                <!-- Netty derives the names of its native libraries from its package prefix. -->
                <relocation>
                  <pattern>^META-INF/native/(lib)?io_chainfs_</pattern>
                  <shadedPattern>META-INF/native/$1io_chainfs_hadoop_internal_</shadedPattern>
                  <rawString>true</rawString>
                </relocation>
              </relocations>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <classesDirectory>${project.build.directory}/${project.build.finalName}-shaded.jar</classesDirectory>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
