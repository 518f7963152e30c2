<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.skyshard</groupId>
    <artifactId>skyshard</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>skyshard-testrunner</artifactId>
  <description>Runs the test classes of all modules from one queue, for bin/test.</description>
  <dependencies>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
    </dependency>
  </dependencies>
</project>
