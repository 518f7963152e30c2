/** Readers of Parquet, CSV, TSV, ECSV, FITS and VOTable files, for releases and uploads. */
package org.skyshard.ingest.reader;
