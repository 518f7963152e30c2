/** Runs a node's tasks. */
package org.skyshard.exchange.task;
