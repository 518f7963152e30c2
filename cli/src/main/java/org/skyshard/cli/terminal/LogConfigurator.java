package org.skyshard.cli.terminal;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.util.List;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Sends logs to standard error: only errors for a client command, and one line or JSON object per event for a node. */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    /** Control characters are replaced, so that text from a query cannot forge a log line. */
    private static final String TEXT_PATTERN =
            "%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %logger{0}: %replace(%message %kvp){'\\p{Cntrl}',' '}%n%replace(%exception){'(?m)^','    '}%nopex";

    @Override
    public ExecutionStatus configure(LoggerContext loggers) {
        configureLoggers(loggers, false, Level.ERROR, Level.ERROR);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Applies the settings {@code log.format}, {@code log.level} and {@code log.library_level}. */
    public static void configureNodeLogging(Settings settings) {
        String format = settings.getValue(NodeSettings.LOG_FORMAT);
        LoggerContext loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
        loggers.reset();
        configureLoggers(
                loggers,
                format.equals("json"),
                Level.toLevel(settings.getValue(NodeSettings.LOG_LEVEL), Level.INFO),
                Level.toLevel(settings.getValue(NodeSettings.LOG_LIBRARY_LEVEL), Level.WARN));
        redirectJdkLogging();
    }

    /** Applies the levels and the format to libraries that use {@code java.util.logging}. */
    public static void redirectJdkLogging() {
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
    }

    private static void configureLoggers(LoggerContext loggers, boolean json, Level level, Level libraryLevel) {
        Encoder<ILoggingEvent> encoder = json ? createJsonEncoder() : createTextEncoder();
        encoder.setContext(loggers);
        encoder.start();
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(loggers);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();
        loggers.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
        loggers.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(libraryLevel);
        loggers.getLogger("org.skyshard").setLevel(level);
        if (libraryLevel.isGreaterOrEqual(Level.WARN)) {
            // These log a stack trace for every connection attempt; Skyshard logs the changes of state instead.
            List.of(
                            "org.apache.zookeeper.ClientCnxn",
                            "org.apache.zookeeper.ClientCnxnSocketNetty",
                            "org.apache.zookeeper.server.quorum.LearnerHandler",
                            "org.apache.curator")
                    .forEach(name -> loggers.getLogger(name).setLevel(Level.OFF));
            loggers.getLogger("org.apache.zookeeper").setLevel(Level.ERROR);
            // It logs a stack trace for each unsent message of a cancelled read.
            loggers.getLogger("io.grpc.netty.shaded.io.grpc.netty.NettyServerHandler")
                    .setLevel(Level.ERROR);
        } else {
            // Their debug messages have the headers of S3 requests, with signatures and session tokens.
            List.of("software.amazon", "org.apache.hc")
                    .forEach(name -> loggers.getLogger(name).setLevel(Level.INFO));
        }
    }

    private static Encoder<ILoggingEvent> createTextEncoder() {
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setPattern(TEXT_PATTERN);
        return encoder;
    }

    private static Encoder<ILoggingEvent> createJsonEncoder() {
        JsonEncoder encoder = new JsonEncoder();
        encoder.setWithFormattedMessage(true);
        encoder.setWithMessage(false);
        encoder.setWithArguments(false);
        encoder.setWithContext(false);
        encoder.setWithSequenceNumber(false);
        encoder.setWithNanoseconds(false);
        return encoder;
    }
}
