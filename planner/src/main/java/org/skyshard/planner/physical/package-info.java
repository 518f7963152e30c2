/** Derives each operator's distribution, inserts exchanges and cuts the plan into stages. */
package org.skyshard.planner.physical;
