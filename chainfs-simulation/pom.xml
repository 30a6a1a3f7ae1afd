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

  <artifactId>chainfs-simulation</artifactId>
  <description>Deterministic simulation of a whole cluster.</description>

  <properties>
    <argLine>
      -XX:+UseParallelGC -Xmx3g -Dchainfs.log.level=${chainfs.log.level}
      -Djava.util.concurrent.ForkJoinPool.common.parallelism=7
    </argLine>
    <!-- Injected faults would log thousands of errors. -->
    <chainfs.log.level>OFF</chainfs.log.level>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-bench</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-client</artifactId>
      <classifier>unshaded</classifier>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-storage</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-metadata</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-transport</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-storage</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-metadata</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Seeds run on eight threads, so this overrides a larger -DforkCount. -->
          <forkCount>0.125C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
