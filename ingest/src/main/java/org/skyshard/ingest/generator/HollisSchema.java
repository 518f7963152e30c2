package org.skyshard.ingest.generator;

import static org.skyshard.common.DataType.BIGINT;
import static org.skyshard.common.DataType.BOOLEAN;
import static org.skyshard.common.DataType.DOUBLE;
import static org.skyshard.common.DataType.INTEGER;
import static org.skyshard.common.DataType.REAL;
import static org.skyshard.common.DataType.SMALLINT;
import static org.skyshard.common.DataType.VARCHAR;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;

/** The tables of the synthetic catalog. */
public final class HollisSchema {
    public static final double OVERLAP_DEGREES = 60.0 / 3600;

    static final List<String> BANDS = List.of("u", "g", "r", "i", "z", "y");
    static final List<String> CLASSES = List.of("star", "galaxy", "qso", "unknown");

    public static final TableSchema OBJECT = new TableSchema(
            "object",
            TableKind.PARTITIONED,
            "Stars, galaxies and quasars, measured on the coadded images",
            createObjectColumns(),
            0,
            1,
            2,
            "",
            0,
            List.of());

    public static final TableSchema DETECTION = new TableSchema(
            "detection",
            TableKind.CHILD,
            "Measurements of objects in single visits",
            List.of(
                    new ColumnSchema("detection_id", BIGINT, "", "meta.id;meta.main", "Unique detection ID"),
                    new ColumnSchema("object_id", BIGINT, "", "meta.id.parent", "ID of the detected object"),
                    new ColumnSchema("visit_id", INTEGER, "", "meta.id;obs.exposure", "ID of the visit"),
                    new ColumnSchema("band", VARCHAR, "", "meta.id;instr.filter", "Filter: u, g, r, i, z or y"),
                    new ColumnSchema("mjd", DOUBLE, "d", "time.epoch", "Modified Julian date of the visit"),
                    new ColumnSchema("ra", DOUBLE, "deg", "pos.eq.ra;meta.main", "Measured right ascension (ICRS)"),
                    new ColumnSchema("dec", DOUBLE, "deg", "pos.eq.dec;meta.main", "Measured declination (ICRS)"),
                    new ColumnSchema("psf_flux", REAL, "nJy", "phot.flux.density", "PSF flux"),
                    new ColumnSchema(
                            "psf_flux_err", REAL, "nJy", "stat.error;phot.flux.density", "Uncertainty of psf_flux"),
                    new ColumnSchema("ap_flux", REAL, "nJy", "phot.flux.density", "Aperture flux"),
                    new ColumnSchema(
                            "ap_flux_err", REAL, "nJy", "stat.error;phot.flux.density", "Uncertainty of ap_flux"),
                    new ColumnSchema("sky_background", REAL, "nJy", "instr.skyLevel", "Sky background in one pixel"),
                    new ColumnSchema(
                            "psf_fwhm", REAL, "arcsec", "instr.det.psf", "Full width of the PSF at half maximum"),
                    new ColumnSchema("x", REAL, "pix", "pos.cartesian.x;instr.det", "Column on the detector"),
                    new ColumnSchema("y", REAL, "pix", "pos.cartesian.y;instr.det", "Row on the detector"),
                    new ColumnSchema("detector", SMALLINT, "", "meta.id;instr.det", "Detector number, 0 to 188"),
                    new ColumnSchema("flags", INTEGER, "", "meta.code.qual", "Bit mask of measurement problems")),
            1,
            5,
            6,
            "object",
            0,
            List.of());

    public static final TableSchema VISIT = new TableSchema(
            "visit",
            TableKind.REPLICATED,
            "Exposures of the survey",
            List.of(
                    new ColumnSchema("visit_id", INTEGER, "", "meta.id;meta.main", "Unique visit ID"),
                    new ColumnSchema("band", VARCHAR, "", "meta.id;instr.filter", "Filter: u, g, r, i, z or y"),
                    new ColumnSchema("mjd", DOUBLE, "d", "time.epoch", "Modified Julian date"),
                    new ColumnSchema(
                            "ra", DOUBLE, "deg", "pos.eq.ra;meta.main", "Right ascension of the field center (ICRS)"),
                    new ColumnSchema(
                            "dec", DOUBLE, "deg", "pos.eq.dec;meta.main", "Declination of the field center (ICRS)"),
                    new ColumnSchema("exposure_time", REAL, "s", "time.duration;obs.exposure", "Exposure time"),
                    new ColumnSchema("airmass", REAL, "", "obs.airMass", "Airmass at the field center"),
                    new ColumnSchema(
                            "seeing",
                            REAL,
                            "arcsec",
                            "instr.obsty.seeing",
                            "Seeing, as the full width at half maximum"),
                    new ColumnSchema(
                            "sky_brightness", REAL, "mag.arcsec**-2", "instr.skyLevel", "Sky surface brightness"),
                    new ColumnSchema("zero_point", REAL, "mag", "phot.calib", "Photometric zero point")),
            TableSchema.NO_COLUMN,
            TableSchema.NO_COLUMN,
            TableSchema.NO_COLUMN,
            "",
            0,
            List.of());

    public static final List<TableSchema> TABLES = List.of(OBJECT, DETECTION, VISIT);

    static final TableSchema DEEP_OBJECT = OBJECT.withAddedColumns(List.of(new ColumnSchema(
            "true_period", DOUBLE, "d", "time.period", "Period of a variable star; NULL for other objects")));

    /** Ordered by band and mjd. */
    static final TableSchema DEEP_DETECTION = DETECTION.withOrderColumns(List.of(3, 4));

    private HollisSchema() {}

    private static List<ColumnSchema> createObjectColumns() {
        List<ColumnSchema> columns = new ArrayList<>(List.of(
                new ColumnSchema("object_id", BIGINT, "", "meta.id;meta.main", "Unique object ID"),
                new ColumnSchema("ra", DOUBLE, "deg", "pos.eq.ra;meta.main", "Right ascension (ICRS)"),
                new ColumnSchema("dec", DOUBLE, "deg", "pos.eq.dec;meta.main", "Declination (ICRS)"),
                new ColumnSchema("ra_err", REAL, "arcsec", "stat.error;pos.eq.ra", "Uncertainty of ra"),
                new ColumnSchema("dec_err", REAL, "arcsec", "stat.error;pos.eq.dec", "Uncertainty of dec"),
                new ColumnSchema("pm_ra", REAL, "mas/yr", "pos.pm;pos.eq.ra", "Proper motion in ra; NULL for galaxies"),
                new ColumnSchema(
                        "pm_dec", REAL, "mas/yr", "pos.pm;pos.eq.dec", "Proper motion in dec; NULL for galaxies"),
                new ColumnSchema("parallax", REAL, "mas", "pos.parallax.trig", "Parallax; NULL for galaxies"),
                new ColumnSchema(
                        "parallax_err", REAL, "mas", "stat.error;pos.parallax.trig", "Uncertainty of parallax")));
        for (String band : BANDS) {
            for (String method : List.of("PSF", "Model")) {
                String name = band + "_" + method.toLowerCase(Locale.ROOT) + "_flux";
                columns.add(new ColumnSchema(
                        name, REAL, "nJy", "phot.flux.density", method + " flux in the " + band + " band"));
                columns.add(new ColumnSchema(
                        name + "_err", REAL, "nJy", "stat.error;phot.flux.density", "Uncertainty of " + name));
            }
        }
        columns.addAll(List.of(
                new ColumnSchema(
                        "extendedness", REAL, "", "src.class.starGalaxy", "0 for a point source, 1 if extended"),
                new ColumnSchema("shape_xx", REAL, "pix**2", "src.morph.param", "Second moment in x"),
                new ColumnSchema("shape_yy", REAL, "pix**2", "src.morph.param", "Second moment in y"),
                new ColumnSchema("shape_xy", REAL, "pix**2", "src.morph.param", "Mixed second moment"),
                new ColumnSchema("photo_z", REAL, "", "src.redshift.phot", "Photometric redshift; NULL for stars"),
                new ColumnSchema("photo_z_err", REAL, "", "stat.error;src.redshift.phot", "Uncertainty of photo_z"),
                new ColumnSchema("ebv", REAL, "mag", "phot.color.excess", "Galactic reddening E(B-V)"),
                new ColumnSchema("object_class", VARCHAR, "", "src.class", "star, galaxy, qso or unknown"),
                new ColumnSchema("flags", INTEGER, "", "meta.code.qual", "Bit mask of measurement problems"),
                new ColumnSchema("is_primary", BOOLEAN, "", "meta.code", "Whether this is the preferred measurement"),
                new ColumnSchema("detection_count", SMALLINT, "", "meta.number", "Number of rows in detection"),
                new ColumnSchema("tract", INTEGER, "", "meta.id;obs.field", "Sky tile of 2 by 2 degrees, 0 to 16199")));
        return columns;
    }
}
