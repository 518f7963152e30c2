/** Hash aggregation. All states are exact, so results do not depend on the order or the division of the input. */
package org.skyshard.executor.aggregate;
