<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.chainfs</groupId>
    <artifactId>chainfs</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>chainfs-hadoop-applications</artifactId>
  <description>Tests of Hadoop applications that have only the shaded connector added.</description>
  <packaging>pom</packaging>

  <modules>
    <module>hbase</module>
    <module>spark</module>
  </modules>

  <dependencies>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-hadoop</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
      <classifier>shaded</classifier>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <groupId>org.codehaus.mojo</groupId>
          <artifactId>exec-maven-plugin</artifactId>
          <version>3.6.4</version>
          <configuration>
            <executable>${maven.multiModuleProjectDirectory}/bin/chainfs</executable>
          </configuration>
          <executions>
            <execution>
              <id>start-cluster</id>
              <phase>pre-integration-test</phase>
              <goals>
                <goal>exec</goal>
              </goals>
              <configuration>
                <commandlineArgs>cluster start --storage-nodes 4 --metadata-nodes 1 --directory target/cluster</commandlineArgs>
              </configuration>
            </execution>
            <execution>
              <id>describe-cluster</id>
              <phase>pre-integration-test</phase>
              <goals>
                <goal>exec</goal>
              </goals>
              <configuration>
                <commandlineArgs>cluster status --json --directory target/cluster</commandlineArgs>
                <outputFile>${project.build.directory}/cluster.json</outputFile>
              </configuration>
            </execution>
            <execution>
              <id>stop-cluster</id>
              <phase>post-integration-test</phase>
              <goals>
                <goal>exec</goal>
              </goals>
              <configuration>
                <commandlineArgs>cluster stop --directory target/cluster</commandlineArgs>
              </configuration>
            </execution>
          </executions>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>
</project>
