<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.skyshard</groupId>
    <artifactId>skyshard</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>skyshard-exchange</artifactId>
  <description>Partial results, the chunk ledger and the shuffle.</description>
  <dependencies>
    <dependency>
      <groupId>org.skyshard</groupId>
      <artifactId>skyshard-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.skyshard</groupId>
      <artifactId>skyshard-executor</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.roaringbitmap</groupId>
      <artifactId>RoaringBitmap</artifactId>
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
