/** The tree of memory budgets of a worker or coordinator. */
package org.skyshard.exchange.memory;
