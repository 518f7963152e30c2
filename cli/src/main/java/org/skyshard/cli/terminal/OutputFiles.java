package org.skyshard.cli.terminal;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.GroupPrincipal;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.skyshard.cluster.file.LocalFileStore;

/** Operations on the files that client commands write, in directories that the user may not own. */
public final class OutputFiles {
    /** Indexes in the text of permissions, such as {@code rw-r-----}. */
    private static final int GROUP_INDEX = 3;

    private static final int OTHERS_INDEX = 6;

    private OutputFiles() {}

    /** Does nothing for a write-only directory, which cannot be opened. */
    public static void syncDirectory(Path directory) throws IOException {
        try {
            LocalFileStore.syncPath(directory);
        } catch (AccessDeniedException _) {
            // The file's contents are durable, and its name follows with the file system's next commit.
        }
    }

    /**
     * Gives {@code target} the group, ACL, permissions and owner of {@code source}. Where the user may not set one of them, the other
     * users get fewer rights, and never more.
     */
    public static void copyAccessRights(Path source, Path target) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
        char[] permissions =
                PosixFilePermissions.toString(attributes.permissions()).toCharArray();
        try {
            byte[] acl = PosixAcls.readAcl(source);
            if (trySetGroup(view, attributes.group())) {
                // This also removes an ACL that the target has inherited from its directory.
                PosixAcls.writeAcl(target, acl);
            } else {
                // The members of the source's group, and the users that its ACL names, now count as others.
                for (int index = GROUP_INDEX; index < OTHERS_INDEX; index++) {
                    if (acl.length > 0 || permissions[index] == '-') {
                        permissions[index + OTHERS_INDEX - GROUP_INDEX] = '-';
                    }
                    permissions[index] = '-';
                }
            }
        } catch (IOException e) {
            System.err.println("warning: only its owner can access " + source + " now: " + e.getMessage());
            Arrays.fill(permissions, GROUP_INDEX, permissions.length, '-');
        }
        try {
            view.setPermissions(PosixFilePermissions.fromString(new String(permissions)));
            view.setOwner(attributes.owner());
        } catch (FileSystemException _) {
            // Only root may change the owner, and some file systems have no permissions.
        }
    }

    private static boolean trySetGroup(PosixFileAttributeView view, GroupPrincipal group) throws IOException {
        try {
            view.setGroup(group);
            return true;
        } catch (FileSystemException _) {
            return false;
        }
    }
}
