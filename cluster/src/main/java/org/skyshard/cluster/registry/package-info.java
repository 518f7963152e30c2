/** Registers nodes in the metadata store, and reads the membership from it. */
package org.skyshard.cluster.registry;
