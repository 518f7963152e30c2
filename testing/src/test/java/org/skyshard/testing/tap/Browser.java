package org.skyshard.testing.tap;

import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The console in headless Chromium. */
final class Browser implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final ChromeDriver driver;

    Browser(String url, Path downloadDirectory) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(Programs.findExecutable("chromium"))
                .addArguments("--headless", "--disable-gpu", "--disable-dev-shm-usage", "--window-size=1440,900")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-quic")
                .setExperimentalOption("prefs", Map.of("download.default_directory", downloadDirectory.toString()));
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        // The secured test cluster has its own certificate authority.
        options.setAcceptInsecureCerts(true);
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(Programs.findExecutable("chromedriver"))
                        .build(),
                options);
        driver.get(url);
    }

    WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    int countElements(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    void clickElement(String selector) {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> findElement(selector).click());
    }

    void doubleClickElement(String selector) {
        new Actions(driver).doubleClick(findElement(selector)).perform();
    }

    /** Sends a key to the element that has the focus. */
    void pressKey(Keys key) {
        new Actions(driver).sendKeys(key).perform();
    }

    Alert getConfirmation() {
        return driver.switchTo().alert();
    }

    /** Continues in a new tab, which has an empty session storage. */
    void openTab(String url) {
        driver.switchTo().newWindow(WindowType.TAB).get(url);
    }

    void typeText(String selector, String text) {
        findElement(selector).clear();
        findElement(selector).sendKeys(text);
    }

    void waitForText(String selector, String expectedText) {
        await(selector + " contains " + expectedText)
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> findElement(selector).getText(), text -> text.contains(expectedText));
    }

    /** Returns the script's value, after it has settled if it is a promise. */
    Object runScript(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    /** Sends one key-down event of Enter with a timestamp. {@code isRepeat} marks those of a held key. */
    void pressEnter(boolean withControl, boolean isRepeat, Instant time) {
        driver.executeCdpCommand(
                "Input.dispatchKeyEvent",
                Map.of(
                        "type",
                        "keyDown",
                        "key",
                        "Enter",
                        "windowsVirtualKeyCode",
                        13,
                        "text",
                        withControl ? "" : "\r",
                        "modifiers",
                        withControl ? 2 : 0,
                        "timestamp",
                        (double) time.toEpochMilli() / 1000,
                        "autoRepeat",
                        isRepeat));
    }

    void resizeViewport(int width, int height) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    }

    void reloadPage() {
        driver.navigate().refresh();
    }

    /** Returns the number of different pixel values in a canvas. */
    long countColors(String selector) {
        return (Long) driver.executeScript("""
                const canvas = arguments[0];
                const image = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
                return new Set(new Uint32Array(image.data.buffer)).size;
                """, findElement(selector));
    }

    /** Returns the script errors, failed requests and policy violations since the last call. */
    List<String> readErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .filter(entry -> entry.getLevel().equals(Level.SEVERE))
                .map(LogEntry::getMessage)
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }
}
