package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static dev.ledgerline.server.Served.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The status page in a real browser. */
class StatusPageTest {
    private static ChromeDriver browser;

    @TempDir
    Path folder;

    @BeforeAll
    static void openBrowser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(Programs.find("chromium").toFile())
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync")
                .addArguments(
                        "--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage")
                .addArguments("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        ChromeDriverService driver = new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.find("chromedriver").toFile())
                .build();
        browser = new ChromeDriver(driver, options);
    }

    @AfterAll
    static void closeBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    @Test
    void thePageFollowsTablesMergesAndLatenciesAndSaysWhenItsCoordinatorIsGone() {
        try (Served served = new Served(folder)) {
            browser.get(served.url());
            await("there are no tables", () -> text("tables").contains("None yet"));
            await("it is a ready member", () -> text("members").contains(served.url() + "Ready"));

            String table = served.create("shipments");
            served.commit(table, adds(0, 1_200));
            served.get(table + "/files?where=id%3D1").expect(200);
            String where = "note <> '<img src=x>'";
            String merge = served.send("POST " + table + "/merges", "{\"where\":\"" + where + "\",\"tasks\":4}")
                    .json()
                    .get("id")
                    .asText();
            served.send("PUT " + table + "/merges/" + merge + "/tasks/0/result", "")
                    .expect(200);

            await("the merge shows", () -> text("merges").contains("1 of 4"));
            assertThat(text("tables")).contains("shipments", "1,200", "this coordinator");
            assertThat(text("merges")).contains(where);
            assertThat(browser.findElements(By.tagName("img"))).isEmpty();
            await("the charts have points", () -> count("#commits path[d^=M], #plans path[d^=M]") == 4);
            assertThat(count("#memory polygon")).isEqualTo(6);
            assertThat(text("state")).isEqualTo("Live");
            assertThat(browser.executeScript(
                            "return performance.getEntriesByType('resource').every(r => r.name.startsWith(origin))"))
                    .isEqualTo(true);
        }
        await("the loss shows", () -> text("state").equals("No answer"));
    }

    @Test
    void thePageAsksForATokenWhereOneIsNeeded() throws IOException {
        Path tokens =
                Files.writeString(folder.resolve("tokens"), "admin token-that-may-admin\nread token-that-may-read");
        try (Served served = new Served(folder, config -> config.withTokenFile(tokens))) {
            served.create("guarded", "Authorization: Bearer token-that-may-admin");
            browser.get(served.url());
            await("it asks", () -> browser.findElement(By.id("token")).isDisplayed());
            assertThat(browser.getPageSource()).doesNotContain("guarded");

            browser.findElement(By.id("token")).sendKeys("token-that-may-read", Keys.ENTER);
            await("the table shows", () -> text("tables").contains("guarded"));
            assertThat(browser.getCurrentUrl()).doesNotContain("token");
        }
    }

    @Test
    void amongTwoThousandTablesTheBusiestLeadAndAnyCanBeFoundWhicheverCoordinatorServesThem() {
        try (Served shown = new Served(folder);
                Served other = new Served(folder)) {
            IntStream.range(0, 2_000).parallel().forEach(n -> other.create("team%02d.t%04d".formatted(n % 50, n)));
            String comment = "<img src=x> by the hour";
            other.send("PATCH /v1/tables/team34.t1234", "{\"properties\":{\"comment\":\"" + comment + "\"}}")
                    .expect(200);
            browser.get(shown.url());
            await("the list is cut", () -> text("tables").contains("and 1,975 more"));

            AtomicInteger files = new AtomicInteger();
            await("the other coordinator's commits and worker show", () -> {
                other.commit("/v1/tables/team49.t1999", adds(files.get(), files.incrementAndGet()));
                other.send("POST /v1/statements?worker=pid7-a&full=true", "").expect(204);
                return text("tables").startsWith("team49.t1999")
                        && text("figures").matches("Commits a second[1-9][.0-9]*at 2 of 2 coordinators.*")
                        && text("workers").contains("pid7-a127.0.0.1");
            });
            await("all rows are filled", () -> !text("tables").contains("…"));
            assertThat(text("tables")).doesNotContain("No answer");

            browser.findElement(By.id("search")).sendKeys("T123 team34");
            await("the table is found", () -> text("tables").contains(comment));
            assertThat(count("#tables tr")).isOne();
            assertThat(browser.findElements(By.tagName("img"))).isEmpty();
        }
    }

    @Test
    void aLimitedTokenSeesOnlyItsTables() throws IOException {
        Path tokens = Files.writeString(
                folder.resolve("tokens"), "admin token-that-may-admin\nadmin the-token-of-finance tables=finance.*");
        try (Served served = new Served(folder, config -> config.withTokenFile(tokens))) {
            String admin = "Authorization: Bearer token-that-may-admin";
            served.commit(served.create("finance.invoices", admin), adds(0, 1_200), admin);
            served.commit(served.create("hr.salaries", admin), adds(0, 1), admin);
            browser.get(served.url());
            await("it asks", () -> browser.findElement(By.id("token")).isDisplayed());

            browser.findElement(By.id("token")).sendKeys("the-token-of-finance", Keys.ENTER);
            await(
                    "its table shows",
                    () -> browser.findElement(By.id("tables")).getText().contains("1,200"));
            assertThat(text("state")).isEqualTo("Live");
            assertThat(browser.getPageSource()).doesNotContain("salaries");
            assertThat(browser.findElement(By.id("members")).isDisplayed()).isFalse();
        }
    }

    private static String text(String id) {
        return (String) browser.executeScript("return document.getElementById(arguments[0]).textContent", id);
    }

    private static int count(String selector) {
        return browser.findElements(By.cssSelector(selector)).size();
    }
}
