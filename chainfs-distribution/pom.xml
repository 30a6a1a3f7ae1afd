<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.chainfs</groupId>
    <artifactId>chainfs</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>chainfs-distribution</artifactId>
  <packaging>pom</packaging>
  <description>
    Assembles the archive of chainfs-cli again, with the shaded client and the connectors. That
    module cannot depend on the connectors, because their tests depend on it.
  </description>

  <dependencies>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-client</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-hadoop</artifactId>
      <version>${project.version}</version>
      <classifier>shaded</classifier>
      <scope>provided</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-flink</artifactId>
      <version>${project.version}</version>
      <classifier>shaded</classifier>
      <scope>provided</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <executions>
          <execution>
            <id>distribution</id>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.parent.basedir}/chainfs-cli/target</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
