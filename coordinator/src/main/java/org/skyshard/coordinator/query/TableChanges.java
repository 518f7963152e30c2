package org.skyshard.coordinator.query;

import java.util.Optional;
import java.util.regex.Pattern;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.planner.api.TableChange;
import org.skyshard.planner.syntax.QueryText;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.syntax.TableStatement;

/** Recognizes CREATE TABLE and DROP TABLE without planning them. */
public final class TableChanges {
    /** Spares most queries a second run of the lexer. */
    private static final Pattern KEYWORD = Pattern.compile("CREATE|DROP", Pattern.CASE_INSENSITIVE);

    private TableChanges() {}

    /** Returns nothing for a query, and for a statement whose syntax error planning reports. */
    public static Optional<TableChange> findChange(String sql) {
        try {
            return KEYWORD.matcher(sql).find()
                    ? Optional.ofNullable(TableStatement.extractChange(new QueryText(sql)))
                    : Optional.empty();
        } catch (SqlErrors.TokenException _) {
            return Optional.empty();
        } catch (SkyshardException e) {
            if (e.getCode() == ErrorCode.CANCELLED) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
