package org.skyshard.cluster.s3;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * An object or a key prefix as an absolute path, {@code s3://BUCKET/KEY}, that the reading methods of {@link java.nio.file.Files} accept.
 * Its names and relative paths belong to the default file system. The paths of a listing, and those derived from them, take their
 * attributes from that listing without a request, and read the listed versions.
 */
public final class S3Path implements Path {
    static final String SCHEME = "s3://";

    private static final Pattern BUCKET_NAME = Pattern.compile("[\\w.-]+");

    private final String location;
    private final @Nullable S3Listing listing;

    /** Null if this path reads the listed or the present version. */
    private final @Nullable ObjectReader version;

    private S3Path(String location, @Nullable S3Listing listing, @Nullable ObjectReader version) {
        this.location = location;
        this.listing = listing;
        this.version = version;
    }

    public static boolean isUrl(String text) {
        return text.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    }

    /** Parses an {@code s3://} URL, whose key is not percent-encoded, or else a local path. */
    public static Path parsePath(String text) {
        if (!isUrl(text)) {
            return Path.of(text);
        }
        String location = text.substring(SCHEME.length()).replaceFirst("/\\z", "");
        if (!BUCKET_NAME.matcher(location.split("/", 2)[0]).matches()) {
            // The URL may hold credentials, so the error does not quote it.
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "an s3:// location must start with a bucket name, without credentials, a port or a wildcard");
        }
        return new S3Path(location, null, null);
    }

    /** Returns an equal path whose reads fail once the object has another {@code entityTag}. */
    public S3Path withVersion(long size, String entityTag) {
        return new S3Path(location, listing, new ObjectReader(new S3Object(location, size, entityTag)));
    }

    /** Returns an equal path that has a listing of the objects in this directory, and if {@code isRecursive} of all below it. */
    public S3Path withListing(boolean isRecursive) throws IOException {
        return new S3Path(location, S3Store.getInstance().listObjects(location, isRecursive), null);
    }

    /** Returns the objects of {@link #withListing}, without directories. */
    public Stream<Path> getListedFiles() {
        return requireNonNull(listing).listFiles().map(object -> new S3Path(object.location(), listing, null));
    }

    /** Returns the version that a read would now use. */
    public S3Object describeObject() throws IOException {
        if (version != null) {
            return version.getObject();
        }
        boolean isListed = listing != null && listing.coversLocation(location);
        if (!isListed && getParent() != null) {
            return S3Store.getInstance().describeObject(location);
        }
        S3Object object = listing == null ? null : listing.findFile(location);
        if (object == null) {
            throw new NoSuchFileException(toString());
        }
        return object;
    }

    /** Fills {@code target}, which is on the heap, from {@code offset}. */
    public void readRange(long offset, ByteBuffer target) throws IOException {
        openReader().readRange(offset, target);
    }

    /** Starts the download of the first and last bytes of {@link #withVersion}, if this process has a cache. */
    public void prefetchEnds() {
        S3Object object = requireNonNull(version).getObject();
        S3Store.getInstance().getReader().prefetchBytes(object, 0);
        if (object.size() > RangeReader.PREFERRED_RANGE_BYTES) {
            S3Store.getInstance().getReader().prefetchBytes(object, object.size() - 1);
        }
    }

    ObjectReader openReader() throws IOException {
        return version != null ? version : new ObjectReader(describeObject());
    }

    S3Attributes readAttributes() throws IOException {
        try {
            S3Object object = describeObject();
            boolean isMarker = object.size() == 0 && version == null && hasChildren();
            return new S3Attributes(location, object.size(), isMarker);
        } catch (NoSuchFileException | AccessDeniedException e) {
            if (!hasChildren()) {
                throw e;
            }
            return new S3Attributes(location, 0, true);
        }
    }

    private boolean hasChildren() throws IOException {
        return listing != null && listing.coversLocation(location)
                ? listing.containsDirectory(location)
                : S3Store.getInstance().containsObjects(location);
    }

    @Override
    public FileSystem getFileSystem() {
        return S3FileSystem.INSTANCE;
    }

    @Override
    public boolean isAbsolute() {
        return true;
    }

    @Override
    public Path getRoot() {
        return new S3Path(location.split("/", 2)[0], null, null);
    }

    @Override
    public Path getFileName() {
        return Path.of(location.substring(location.lastIndexOf('/') + 1));
    }

    @Override
    public @Nullable S3Path getParent() {
        int separator = location.lastIndexOf('/');
        return separator < 0 ? null : new S3Path(location.substring(0, separator), listing, null);
    }

    @Override
    public int getNameCount() {
        return getKeyPath().getNameCount();
    }

    @Override
    public Path getName(int index) {
        return getKeyPath().getName(index);
    }

    @Override
    public Path subpath(int beginIndex, int endIndex) {
        return getKeyPath().subpath(beginIndex, endIndex);
    }

    private Path getKeyPath() {
        return getRoot().relativize(this);
    }

    @Override
    public boolean startsWith(Path other) {
        return other instanceof S3Path prefix && (location + "/").startsWith(prefix.location + "/");
    }

    @Override
    public boolean endsWith(Path other) {
        return other.isAbsolute() ? equals(other) : getKeyPath().endsWith(other);
    }

    /** A key may contain {@code .} and {@code ..} literally; only {@link #resolve} interprets them. */
    @Override
    public Path normalize() {
        return this;
    }

    @Override
    public Path resolve(Path other) {
        if (other.isAbsolute()) {
            return other;
        }
        S3Path path = this;
        for (Path name : other) {
            path = switch (name.toString()) {
                case "", "." -> path;
                case ".." -> requireNonNullElse(path.getParent(), path);
                default -> new S3Path(path.location + "/" + name, listing, null);
            };
        }
        return path;
    }

    /** The result is exact only for a path below this one. */
    @Override
    public Path relativize(Path other) {
        if (!other.startsWith(this)) {
            return Path.of("/", toString()).relativize(Path.of("/", other.toString()));
        }
        return Path.of(CharMatcher.is('/').trimLeadingFrom(((S3Path) other).location.substring(location.length())));
    }

    @Override
    public URI toUri() {
        return URI.create(
                SCHEME + UrlEscapers.urlPathSegmentEscaper().escape(location).replace("%2F", "/"));
    }

    @Override
    public Path toAbsolutePath() {
        return this;
    }

    @Override
    public Path toRealPath(LinkOption... options) {
        return this;
    }

    @Override
    public WatchKey register(WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
        throw new UnsupportedOperationException("an object store cannot be watched");
    }

    @Override
    public int compareTo(Path other) {
        return location.compareTo(((S3Path) other).location);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof S3Path path && location.equals(path.location);
    }

    @Override
    public int hashCode() {
        return location.hashCode();
    }

    @Override
    public String toString() {
        return SCHEME + location;
    }
}
