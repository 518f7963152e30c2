/** Selects the chunks and row ranges that can satisfy a constraint. */
package org.skyshard.storage.pruning;
