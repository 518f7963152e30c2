/** Hashes of key values, and the table that maps keys to dense group IDs. */
package org.skyshard.executor.hash;
