<?xml version="1.0" encoding="UTF-8"?>
<!-- HBase's transitive POMs name other repositories. This restricts the build to Maven Central. -->
<settings xmlns="http://maven.apache.org/SETTINGS/1.2.0">
  <mirrors>
    <mirror>
      <id>other-repositories</id>
      <mirrorOf>*,!central</mirrorOf>
      <url>file:///nonexistent</url>
    </mirror>
  </mirrors>
</settings>
