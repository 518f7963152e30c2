/** Presents the files that appends have added to a table's chunk as one ordered table. */
package org.skyshard.storage.merge;
