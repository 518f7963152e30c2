/** Data structures of aggregate states, such as exact sums, and their serialization. */
package org.skyshard.executor.aggregate.state;
