/** The in-memory database of a metadata member. */
package org.skyshard.cluster.metadata.database;
