/** An in-memory spatial index for joins by angular distance. */
package org.skyshard.executor.neighbor;
