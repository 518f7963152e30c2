package org.skyshard.tap.protocol;

/** A query that runs on the current release. */
public record QueryExample(String id, String name, String query) {}
