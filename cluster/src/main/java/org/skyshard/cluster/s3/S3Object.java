package org.skyshard.cluster.s3;

/** One version of an object. {@code location} is {@code BUCKET/KEY}, and {@code entityTag} has no quotes. */
public record S3Object(String location, long size, String entityTag) {}
