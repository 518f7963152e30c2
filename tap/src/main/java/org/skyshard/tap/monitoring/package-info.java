/** Metrics, health checks and the query log. */
package org.skyshard.tap.monitoring;
