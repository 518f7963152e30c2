package org.skyshard.storage.release;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Stored ID indexes depend on these values. */
class IdKeysTest {
    @Test
    void keepsTheKeysOfIntegers() {
        assertThat(IdKeys.getKey(0L)).isEqualTo(0x0000000000000000L);
        assertThat(IdKeys.getKey(1L)).isEqualTo(0x5692161D100B05E5L);
        assertThat(IdKeys.getKey(-1L)).isEqualTo(0xB4D055FCF2CBBD7BL);
        assertThat(IdKeys.getKey(-9223372036854775808L)).isEqualTo(0x25C26EA579CEA98AL);
        assertThat(IdKeys.getKey(9007199254740993L)).isEqualTo(0x709CF374E67C56AAL);
    }

    /** FarmHash has a separate code path for each of these ranges of lengths. */
    @Test
    void keepsTheKeysOfStrings() {
        assertThat(IdKeys.getKey("")).isEqualTo(0x9AE16A3B2F90404FL);
        assertThat(IdKeys.getKey("Jé")).isEqualTo(0x7024E982AF7372D4L);
        assertThat(IdKeys.getKey("Jé".repeat(2))).isEqualTo(0x9D0CF9EB43AB8954L);
        assertThat(IdKeys.getKey("Jé".repeat(4))).isEqualTo(0x03E43C613449371FL);
        assertThat(IdKeys.getKey("Jé".repeat(8))).isEqualTo(0x51913ABD799A09E1L);
        assertThat(IdKeys.getKey("Jé".repeat(16))).isEqualTo(0xA1364613DFB6D775L);
        assertThat(IdKeys.getKey("Jé".repeat(50))).isEqualTo(0x9BFAD89C6661871CL);
    }

    @Test
    void keepsTheShardsOfKeys() {
        assertThat(IdKeys.getShard(0x8000000000000000L, 1000)).isEqualTo(0);
        assertThat(IdKeys.getShard(0xFFFFFFFFFFFFFFFFL, 1000)).isEqualTo(499);
        assertThat(IdKeys.getShard(0x0L, 1000)).isEqualTo(500);
        assertThat(IdKeys.getShard(0x5692161D100B05E5L, 1000)).isEqualTo(838);
        assertThat(IdKeys.getShard(0x7FFFFFFFFFFFFFFFL, 1000)).isEqualTo(999);
    }
}
