/** Chunk files, indexes and release manifests. */
package org.skyshard.storage;
