/** Hash joins, nested loop joins and joins by angular distance. */
package org.skyshard.executor.join;
