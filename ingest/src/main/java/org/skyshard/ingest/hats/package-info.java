/** Converts the exported files of a release to HATS catalogs. */
package org.skyshard.ingest.hats;
