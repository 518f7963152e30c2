package org.skyshard.common.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** Linux error numbers for which Java has no exception type. Its messages have the C library's text, in the language of the process. */
public enum SystemError {
    EIO(5, "Input/output error"),
    ENOSPC(28, "No space left"),
    EDQUOT(122, "quota exceeded");

    private final String englishText;
    private final String localizedText;

    SystemError(int errorNumber, String englishText) {
        this.englishText = englishText;
        localizedText = getLocalizedText(errorNumber);
    }

    public boolean matchesFailure(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return message.contains(englishText) || message.contains(localizedText);
    }

    @SuppressWarnings("restricted")
    private static String getLocalizedText(int errorNumber) {
        Linker linker = Linker.nativeLinker();
        try {
            MemorySegment address = (MemorySegment) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("strerror"), FunctionDescriptor.of(ADDRESS, JAVA_INT))
                    .invokeExact(errorNumber);
            MemorySegment text = address.reinterpret(Integer.MAX_VALUE);
            // MemorySegment.getString accepts only the standard charsets.
            int length = 0;
            while (text.get(JAVA_BYTE, length) != 0) {
                length++;
            }
            return new String(
                    text.asSlice(0, length).toArray(JAVA_BYTE),
                    Charset.forName(System.getProperty("native.encoding"), StandardCharsets.UTF_8));
        } catch (Throwable failure) {
            throw new IllegalStateException("strerror(" + errorNumber + ") failed", failure);
        }
    }
}
