/** Plans, prunes, classifies, admits and runs a query. */
package org.skyshard.coordinator.query;
