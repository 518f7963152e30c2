package org.skyshard.storage.parquet.encoding;

/** Copies the entries of a PLAIN dictionary for {@code codes[first, first + count)} to a target array. */
public final class DictionaryKernels {
    private DictionaryKernels() {}

    public static void gatherValues(
            byte[] dictionary, int[] codes, int first, int[] target, int targetOffset, int count) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = LittleEndian.getInt(dictionary, codes[first + index] * Integer.BYTES);
        }
    }

    public static void gatherValues(
            byte[] dictionary, int[] codes, int first, long[] target, int targetOffset, int count) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = LittleEndian.getLong(dictionary, codes[first + index] * Long.BYTES);
        }
    }

    public static void gatherValues(
            byte[] dictionary, int[] codes, int first, float[] target, int targetOffset, int count) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] =
                    Float.intBitsToFloat(LittleEndian.getInt(dictionary, codes[first + index] * Float.BYTES));
        }
    }

    public static void gatherValues(
            byte[] dictionary, int[] codes, int first, double[] target, int targetOffset, int count) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] =
                    Double.longBitsToDouble(LittleEndian.getLong(dictionary, codes[first + index] * Double.BYTES));
        }
    }

    /** Writes entries of 4 or 8 bytes to the target's start. */
    public static void gatherBytes(byte[] dictionary, int width, int[] codes, int first, int count, byte[] target) {
        if (width == Integer.BYTES) {
            for (int index = 0; index < count; index++) {
                LittleEndian.putInt(target, index * 4, LittleEndian.getInt(dictionary, codes[first + index] * 4));
            }
        } else {
            for (int index = 0; index < count; index++) {
                LittleEndian.putLong(target, index * 8, LittleEndian.getLong(dictionary, codes[first + index] * 8));
            }
        }
    }
}
