package org.skyshard.planner.typing;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.common.schema.AngleUnit;

/**
 * A unit in VOUnits syntax, as a multiple of a product of powers of base units. The factor is decimal, so that a
 * conversion such as degrees to arcseconds multiplies by exactly 3600.
 */
public record Unit(BigDecimal factor, Map<String, Integer> exponents) {
    private static final MathContext PRECISION = MathContext.DECIMAL128;
    private static final Unit ONE = new Unit(BigDecimal.ONE, Map.of());
    private static final int MAXIMUM_LENGTH = 100;
    private static final double FACTOR_TOLERANCE = 1e-9;
    private static final String PREFIXES = "yzafpnum_kMGTPEZY";
    private static final String EXPONENT = "(?:(?:\\*\\*|\\^)?(?:([-+]?\\d{1,2})|\\(([-+]?\\d{1,2})\\)))?";
    private static final Pattern SCALE =
            Pattern.compile("10(?:\\*\\*|\\^|(?=[-+]))\\(?([-+]?\\d{1,2})\\)?|\\d+(?:\\.\\d+)?(?:[eE][-+]?\\d{1,2})?");
    private static final Pattern TERM =
            Pattern.compile("\\s*([./*]?)\\s*(?:([A-Za-z%]+)|\\(([^()/]+)\\))" + EXPONENT + "\\s*");

    /** Each symbol, with its definition in earlier ones. */
    private static final String DEFINITIONS = """
            rad=57.29577951308232087679815481410517deg; degree=deg; arcsec=0.0002777777777777777777777777777777778deg
            arcmin=60arcsec; mas=1e-3arcsec; uas=1e-6arcsec; sr=rad**2; %=0.01
            min=60s; h=60min; d=24h; yr=365.25d; a=yr; Hz=s**-1
            Angstrom=1e-10m; angstrom=Angstrom; AU=149597870700m; au=AU; pc=206264.8062470963551564733573307786AU
            lyr=9460730472580800m; solRad=6.957e8m; solMass=1.988409870698051e30kg
            N=kg.m/s**2; J=N.m; W=J/s; Pa=N/m**2; erg=1e-7J; eV=1.602176634e-19J; solLum=3.828e26W
            Jy=1e-26W/m**2/Hz; pixel=pix; count=ct; photon=ph""";

    private static final Map<String, Unit> SYMBOLS = new HashMap<>();

    static {
        for (String base : List.of("m", "g", "s", "K", "deg", "mag", "pix", "ct", "ph", "adu")) {
            SYMBOLS.put(base, new Unit(BigDecimal.ONE, Map.of(base, 1)));
        }
        for (String definition : Splitter.onPattern("; |\n").split(DEFINITIONS)) {
            int separator = definition.indexOf('=');
            SYMBOLS.put(definition.substring(0, separator), parse(definition.substring(separator + 1)));
        }
    }

    /** Returns the number by which a value in the source unit is multiplied to be in the target unit. */
    public static double getConversionFactor(String source, String target) {
        if (source.equals(target)) {
            return 1;
        }
        // Files have spellings such as "arcseconds" or "hourangle", for which error messages recommend IN_UNIT(column,
        // 'deg').
        if (target.equals("deg") && AngleUnit.isSpecified(source) && AngleUnit.parse(source) != AngleUnit.UNKNOWN) {
            return AngleUnit.parse(source).getDegrees();
        }
        Unit ratio = parse(source).multiply(parse(target), -1);
        if (!ratio.exponents.isEmpty()) {
            throw new InvalidCallException(
                    "cannot convert '" + source + "' to '" + target + "': their dimensions differ");
        }
        return ratio.factor.doubleValue();
    }

    /** Returns true if {@code source} converts to {@code target} by a factor other than 1; false if either is empty or invalid. */
    public static boolean needsConversion(String source, String target) {
        try {
            return !source.isEmpty()
                    && !target.isEmpty()
                    && Math.abs(getConversionFactor(source, target) - 1) > FACTOR_TOLERANCE;
        } catch (InvalidCallException _) {
            return false;
        }
    }

    private static Unit parse(String text) {
        Matcher scale = SCALE.matcher(text);
        Unit unit = ONE;
        int position = 0;
        if (text.length() <= MAXIMUM_LENGTH && scale.lookingAt()) {
            unit = new Unit(new BigDecimal(scale.group(1) == null ? scale.group() : "1e" + scale.group(1)), Map.of());
            position = scale.end();
        }
        Matcher term = TERM.matcher(text);
        for (; position < text.length(); position = term.end()) {
            if (text.length() > MAXIMUM_LENGTH
                    || !term.region(position, text.length()).lookingAt()) {
                throw new InvalidCallException("'" + text + "' is not a unit such as 'mas/yr' or 'erg.s**-1'");
            }
            int exponent = Integer.parseInt(
                    Objects.requireNonNullElse(term.group(4), Objects.requireNonNullElse(term.group(5), "1")));
            unit = unit.multiply(
                    term.group(2) == null ? parse(term.group(3)) : findSymbol(term.group(2)),
                    term.group(1).equals("/") ? -exponent : exponent);
        }
        return unit;
    }

    private static Unit findSymbol(String symbol) {
        Unit unit = SYMBOLS.get(symbol);
        if (unit != null) {
            return unit;
        }
        unit = SYMBOLS.get(symbol.substring(1));
        int index = PREFIXES.indexOf(symbol.charAt(0));
        if (unit == null || (index < 0 && symbol.charAt(0) != 'c')) {
            throw new InvalidCallException("unknown unit '" + symbol + "'");
        }
        return new Unit(
                unit.factor.scaleByPowerOfTen(index < 0 ? -2 : 3 * (index - PREFIXES.indexOf('_'))), unit.exponents);
    }

    private Unit multiply(Unit other, int exponent) {
        if (other.factor.signum() == 0) {
            throw new InvalidCallException("a unit cannot have the factor 0");
        }
        Map<String, Integer> product = new HashMap<>(exponents);
        other.exponents.forEach((base, power) -> product.merge(base, power * exponent, Integer::sum));
        product.values().removeIf(power -> power == 0);
        return new Unit(factor.multiply(other.factor.pow(exponent, PRECISION), PRECISION), product);
    }
}
