/** The files of a release: its manifest, chunks and ID index, with their writers and point reads. */
package org.skyshard.storage.release;
