<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.skyshard</groupId>
    <artifactId>skyshard</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>skyshard-plan</artifactId>
  <description>The versioned plan format that coordinators send to workers.</description>
  <dependencies>
    <dependency>
      <groupId>org.skyshard</groupId>
      <artifactId>skyshard-common</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
