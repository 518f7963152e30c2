/** Joins by angular distance. */
package org.skyshard.executor.neighbor;
