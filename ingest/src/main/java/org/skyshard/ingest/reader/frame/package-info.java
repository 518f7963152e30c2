/** Reads the coordinate frames that VOTable and FITS files declare. */
package org.skyshard.ingest.reader.frame;
