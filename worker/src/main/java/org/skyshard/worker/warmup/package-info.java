/** Runs generic queries on random rows, so that the JIT compiler has compiled the executor before users' scans arrive. */
package org.skyshard.worker.warmup;
