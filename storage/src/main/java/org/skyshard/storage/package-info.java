/** The entry point to a worker's chunk files and indexes. See docs/storage.md. */
package org.skyshard.storage;
