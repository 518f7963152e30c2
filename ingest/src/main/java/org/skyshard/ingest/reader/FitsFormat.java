package org.skyshard.ingest.reader;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import uk.ac.starlink.fits.FitsTableBuilder;
import uk.ac.starlink.table.TableSink;

/** The first table extension of a FITS file. */
final class FitsFormat extends StilFormat {
    @Override
    void streamTable(TableFile file, InputStream stream, TableSink sink) throws IOException {
        try {
            new FitsTableBuilder().streamStarTable(stream, sink, null);
        } catch (EOFException e) {
            throw file.createError("the FITS file is truncated or has no table extension");
        }
    }
}
