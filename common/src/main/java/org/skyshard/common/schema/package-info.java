/** Schemas and statistics of releases, tables and columns. */
package org.skyshard.common.schema;
