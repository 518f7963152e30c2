package org.skyshard.tap.link;

/** Consecutive bytes of a worker's file, with their CRC32C. */
record FileRange(String fileName, long offset, long byteCount, int checksum) {}
