/** Hash joins and nested loop joins, and the parts that all joins share. */
package org.skyshard.executor.join;
