package org.skyshard.ingest.reader.csv;

import com.google.common.base.Splitter;
import java.util.Locale;
import java.util.Set;

/** The proper names of planets and well-known stars, which are the only evidence that a list of them has no header. */
final class ObjectNames {
    private static final Set<String> NAMES =
            Set.copyOf(Splitter.onPattern("\\s+").omitEmptyStrings().splitToList("""
            sun moon mercury venus earth mars jupiter saturn uranus neptune pluto ceres pallas juno vesta
            achernar acrux adhara albireo alcor alcyone aldebaran alderamin algenib algieba algol alhena alioth alkaid almach
            alnair alnilam alnitak alphard alphecca alpheratz altair ankaa antares arcturus atria avior bellatrix betelgeuse
            canopus capella caph castor deneb denebola diphda dubhe elnath eltanin enif fomalhaut gacrux hadar hamal izar kochab
            markab megrez menkalinan menkar menkent merak miaplacidus mimosa mintaka mira mirach mirfak mirzam mizar naos nunki
            phecda polaris pollux procyon proxima rasalhague regulus rigel sabik sadr saiph sargas scheat schedar shaula sirius
            spica suhail thuban unukalhai vega wezen
            """));

    private ObjectNames() {}

    static boolean isObjectName(String field) {
        return NAMES.contains(field.toLowerCase(Locale.ROOT));
    }
}
