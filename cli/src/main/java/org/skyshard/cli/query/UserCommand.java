package org.skyshard.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.skyshard.cli.terminal.StatusLine;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.tap.security.Account;
import org.skyshard.tap.security.Passwords;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code skyshard user}. */
@Command(
        name = "user",
        mixinStandardHelpOptions = true,
        description = "Print an entry for the users list of the HTTP configuration file, and print the user's new"
                + " token to standard error. The token also works as a Basic password.")
public final class UserCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The user name.")
    private String name = "";

    @Option(names = "--operator", description = "Grant the operator role.")
    private boolean operator;

    @Option(names = "--monitor", description = "Allow only the reading of metrics.")
    private boolean monitor;

    @Option(names = "--password", description = "Also accept a password, which is read from standard input.")
    private boolean hasPassword;

    @Override
    public Integer call() throws IOException {
        String token = Passwords.generateSecret();
        Account account = new Account(
                name,
                hasPassword ? Passwords.hashPassword(readPassword()) : null,
                Passwords.hashToken(token),
                operator,
                monitor);
        System.out.println("  - name: \"" + account.name() + "\"");
        System.out.println("    operator: " + account.operator());
        if (monitor) {
            System.out.println("    monitor: true");
        }
        System.out.println("    token_sha256: \"" + account.tokenSha256() + "\"");
        if (account.passwordBcrypt() != null) {
            System.out.println("    password_bcrypt: \"" + account.passwordBcrypt() + "\"");
        }
        System.err.println("token: " + token);
        return 0;
    }

    private static String readPassword() throws IOException {
        String password;
        if (StatusLine.isTerminal()) {
            char[] characters = Objects.requireNonNull(System.console()).readPassword("Password: ");
            password = characters == null ? null : new String(characters);
        } else {
            password = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
        }
        if (password == null || password.isEmpty()) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "the password is empty");
        }
        return password;
    }
}
