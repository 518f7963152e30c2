package org.skyshard.ingest.reader;

import java.io.IOException;
import java.io.InputStream;
import uk.ac.starlink.ecsv.EcsvTableBuilder;
import uk.ac.starlink.table.TableSink;

/** Astropy's Enhanced CSV. */
final class EcsvFormat extends StilFormat {
    @Override
    void streamTable(TableFile file, InputStream stream, TableSink sink) throws IOException {
        new EcsvTableBuilder().streamStarTable(stream, sink, null);
    }
}
