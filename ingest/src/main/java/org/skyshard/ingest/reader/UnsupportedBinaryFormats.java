package org.skyshard.ingest.reader;

import java.util.List;
import java.util.regex.Pattern;
import org.skyshard.ingest.reader.input.TableFile;

/** Binary formats that no reader supports, which would otherwise be reported as malformed text. */
final class UnsupportedBinaryFormats {
    private record Signature(Pattern pattern, String description) {
        Signature(String pattern, String format, String remedy) {
            this(Pattern.compile(pattern, Pattern.DOTALL), format + "; " + remedy);
        }
    }

    private static final String CONVERT = "save it as CSV, ECSV, FITS, VOTable or Parquet";
    private static final String EXTRACT = "extract its files";
    private static final String DECOMPRESS = "decompress it, or use gzip, bzip2 or xz";

    private static final List<Signature> SIGNATURES = List.of(
            // The superblock may follow a user block, as in MATLAB's files.
            new Signature("(|.{512}|.{1024}|.{2048})\\x89HDF\\r\\n\\x1a\\n", "an HDF5 file", CONVERT),
            new Signature("\\x0e\\x03\\x13\\x01", "an HDF4 file", CONVERT),
            new Signature("CDF[\\x01\\x02\\x05]", "a NetCDF file", CONVERT),
            new Signature("#ASDF \\d", "an ASDF file", CONVERT),
            new Signature("ARROW1\\x00|FEA1\\x00|\\xff{4}..\\x00\\x00", "an Arrow IPC or Feather file", CONVERT),
            new Signature("ORC[\\x00-\\x08\\x0e-\\x1f]|ORC\\n[\\x00-\\x08]", "an ORC file", CONVERT),
            new Signature("Obj\\x01", "an Avro file", CONVERT),
            new Signature("\\x93NUMPY", "a NumPy array", CONVERT),
            new Signature("\\x80[\\x02-\\x05]", "a Python pickle", CONVERT),
            new Signature("(RDX[23]\\n)?X\\n\\x00\\x00\\x00", "an R data file", CONVERT),
            new Signature("MATLAB \\d\\.\\d MAT-file", "a MATLAB file", CONVERT),
            new Signature("SR\\x00[\\x04\\x06]", "an IDL save file", CONVERT),
            new Signature("SQLite format 3\\x00", "an SQLite database", CONVERT),
            new Signature(".{8}DUCK.\\x00", "a DuckDB database", CONVERT),
            new Signature("\\xd0\\xcf\\x11\\xe0", "an Excel workbook or another Office document", CONVERT),
            new Signature("PK\\x03\\x04", "a ZIP archive or a spreadsheet", "extract it, or save it as CSV"),
            new Signature(".{257}ustar(\\x00|  \\x00)", "a tar archive", EXTRACT),
            new Signature("7z\\xbc\\xaf", "a 7z archive", EXTRACT),
            new Signature("Rar!\\x1a", "a RAR archive", EXTRACT),
            new Signature("\\x28\\xb5\\x2f\\xfd", "compressed with Zstandard", DECOMPRESS),
            new Signature("\\x04\\x22\\x4d\\x18", "compressed with LZ4", DECOMPRESS),
            new Signature("\\x5d\\x00\\x00", "compressed with LZMA", DECOMPRESS),
            new Signature("\\x1f\\x9d", "compressed with Unix compress (.Z)", DECOMPRESS),
            new Signature("\\x1f\\x8b|BZh[1-9]1AY&SY|\\xfd7zXZ", "compressed twice", "decompress it once"));

    private UnsupportedBinaryFormats() {}

    /** @param prefix the first decompressed bytes of {@code file}, as Latin-1 */
    static void checkSupported(TableFile file, String prefix) {
        for (Signature signature : SIGNATURES) {
            if (signature.pattern().matcher(prefix).lookingAt()) {
                throw file.createError("this is " + signature.description());
            }
        }
    }
}
