/** What a visitor does in the first minutes: files, drafts, double clicks, Back, and a network that comes and goes. */
import { afterAll, afterEach, beforeAll, expect, onTestFinished, test } from "vitest";
import { untilWritesAreVisible } from "../../../../packages/testing/dev.ts";
import { ada, ben, cutWhile, startWorld, Tab, type World } from "./world.ts";

let world: World;
beforeAll(async () => void (world = await startWorld({ scale: 0.001 })));
afterEach(() => expect(world.dev.output()).not.toContain("Not declared"));
afterAll(() => world?.stop());

async function open(user: number, path: string) {
  const device = await world.browser.newContext({ baseURL: world.address, reducedMotion: "reduce" });
  onTestFinished(() => device.close());
  return Tab.open(device, user, path);
}

async function newIssue(title: string) {
  const sql =
    "INSERT INTO issue (id, project_id, creator_id, title) VALUES (nextval('new_id'), 2, $1, $2) RETURNING id";
  const [{ id }] = await world.sql(sql, ben, title);
  return { id: id as string, path: `/issue/${id}` };
}

const saved = (sql: string, ...values: unknown[]) =>
  expect.poll(async () => {
    await world.sql(untilWritesAreVisible);
    return (await world.sql(sql, ...values)).map((row) => Object.values(row).join(" "));
  });

async function goOffline(tab: Tab) {
  await tab.button("Go offline").click();
  await expect.poll(tab.panel).toMatch(/^Offline/);
}

const marks = (tab: Tab) => expect.poll(() => tab.page.getByRole("img", { name: "Not saved yet" }).count());
const pictures = (tab: Tab) =>
  expect.poll(() =>
    tab.page.locator(".files img").evaluateAll((all: HTMLImageElement[]) => all.map((img) => img.naturalWidth)),
  );

async function attach(tab: Tab, name: string, buffer?: Buffer) {
  buffer ??= await tab.page.screenshot({ clip: { x: 0, y: 0, width: 300, height: 200 } });
  await tab.page.locator("input[type=file]").setInputFiles({ name, mimeType: "image/png", buffer });
}

test("a photo that is attached offline shows at once and after a reload, and reaches the other user", async () => {
  const { id, path } = await newIssue("The boiler leaks");
  const hers = await open(ada, path);
  await hers.page.getByText("No comments yet").waitFor();
  await goOffline(hers);
  for (const name of ["leak.png", "blurred.png"]) await attach(hers, name);
  hers.page.once("dialog", (dialog) => void dialog.accept());
  await hers.button("Remove blurred.png").click();
  await pictures(hers).toEqual([300]);
  await expect.poll(hers.panel).toMatch(/Pending\s+3\s/);
  await hers.page.reload();
  await pictures(hers).toEqual([300]);
  await marks(hers).toBe(1);

  await hers.button("Go online").click();
  // The removed photo is saved and then deleted. A page that saw it in between would ask for its file in vain.
  await expect.poll(hers.panel).toMatch(/Pending\s+0\s/);
  const his = await open(ben, path);
  await pictures(his).toEqual([300]);
  await marks(hers).toBe(0);
  await saved("SELECT name FROM stored_file LEFT JOIN attachment ON key = file").toEqual(["leak.png"]);
  expect(await hers.toasts()).toEqual([]);

  const [{ key }] = await world.sql("SELECT key FROM stored_file");
  const put = async (headers = {}) =>
    (await fetch(`${world.address}/api/files/${key}`, { method: "PUT", body: "x", headers })).status;
  const bearer = await (await fetch(`${world.address}/api/token?user=${ben}`)).text();
  expect([await put(), await put({ authorization: `Bearer ${bearer}` })]).toEqual([401, 403]);

  his.page.once("dialog", (dialog) => void dialog.accept());
  await his.button("Delete issue").click();
  await saved("SELECT id FROM attachment WHERE issue_id = $1", id).toEqual([]);
  await saved("SELECT key FROM stored_file").toEqual([]);
  expect((await fetch(`${world.address}/api/files/${key}`)).status).toBe(404);
});

test("a file that the backend refuses is rejected, and no longer shown as being saved", async () => {
  const tab = await open(ada, (await newIssue("Too large")).path);
  await tab.page.getByText("No comments yet").waitFor();
  tab.page.removeAllListeners("console"); // the browser logs a refused request as an error
  await tab.page.route("**/api/files/*", (route) => route.fulfill({ status: 413, body: "A file may have 60 MB." }));
  await attach(tab, "film.png");
  await expect.poll(tab.kept).toEqual(["RejectedFile “film.png”"]);
  await marks(tab).toBe(0);
  await expect.poll(tab.panel).toMatch(/Pending\s+0\s/);
  await tab.page.unrouteAll();
  await tab.button("Retry").click();
  await saved("SELECT name FROM attachment WHERE name = 'film.png'").toEqual(["film.png"]);
});

test("an offline edit is marked, does not undo a later one, and can be kept all the same", async () => {
  const { id, path } = await newIssue("Stale");
  const tab = await open(ada, path);
  await tab.page.getByText("No comments yet").waitFor();
  await goOffline(tab);
  await tab.pick(/^Status/, "In progress");
  await marks(tab).toBe(1);
  await world.sql("UPDATE issue SET status = 3 WHERE id = $1", id);
  await tab.button("Go online").click();
  await expect.poll(tab.kept).toEqual(["RejectedStatus “In progress”"]);
  await tab.button("Status: Done").waitFor();
  await tab.page.getByText("The issue is “Stale”, and is now “Done”.").waitFor();
  const size = tab.page.viewportSize()!;
  await tab.page.setViewportSize({ width: 390, height: 800 });
  await tab.button("1 not saved").waitFor();
  await tab.page.setViewportSize(size);
  await marks(tab).toBe(0);
  await tab.button("Keep mine").click();
  await saved("SELECT status FROM issue WHERE id = $1", id).toEqual(["1"]);
});

test("changes to an issue that was deleted meanwhile are named, with their texts", async () => {
  const { id, path } = await newIssue("Doomed");
  const tab = await open(ada, path);
  await tab.page.getByText("No comments yet").waitFor();
  await goOffline(tab);
  await tab.page.getByLabel("Title").fill("A better title");
  await tab.comment("A long thought");
  await world.sql("DELETE FROM issue WHERE id = $1", id);
  await tab.button("Go online").click();
  await expect.poll(tab.kept).toEqual(["RejectedTitle “A better title”", "RejectedComment “A long thought”"]);
  await expect.poll(tab.toasts).toEqual(Array(2).fill(expect.stringMatching(/“A .*deleted/)));
});

test("a link in a new tab, and a step back, are of the user who was there", async () => {
  await newIssue("For a new tab");
  const tab = await open(ben, "/project/2/list");
  await tab.page.getByRole("searchbox").fill("For a new tab");
  const link = tab.page.getByRole("link", { name: "For a new tab" });
  const [page] = await Promise.all([tab.page.context().waitForEvent("page"), link.click({ button: "middle" })]);
  await new Tab(page).comment("Mine");
  await saved("SELECT author_id FROM comment WHERE body = 'Mine'").toEqual([`${ben}`]);

  const account = () => tab.button("Switch user").innerText();
  await tab.pick("Switch user", "Ada Okafor");
  await expect.poll(account).toContain("Ada");
  expect(await tab.page.getByRole("searchbox").inputValue()).toBe("");
  await tab.page.goBack();
  await expect.poll(account).toContain("Ben");
});

test("a double click deletes one comment, after a question, and one in a menu opens nothing behind it", async () => {
  const { id, path } = await newIssue("Twice");
  const tab = await open(ada, path);
  for (const body of ["First", "Second"]) await tab.comment(body);
  let asked = 0;
  tab.page.on("dialog", (dialog) => void (asked++, dialog.accept()));
  await tab.button("Delete comment").first().dblclick();
  await tab.settled();
  await saved("SELECT body FROM comment WHERE issue_id = $1", id).toEqual(["First"]);
  expect(asked).toBe(1);

  await tab.page.goto("/project/2/list");
  await tab
    .button(/^Priority/)
    .first()
    .click();
  await tab.page.getByRole("option", { name: "Low" }).dblclick();
  expect([new URL(tab.page.url()).pathname, await tab.page.getByRole("option").count()]).toEqual([
    "/project/2/list",
    0,
  ]);
});

test("a title is saved on Back and guarded on a reload, and a comment's draft outlives both", async () => {
  const { id } = await newIssue("Half typed");
  const tab = await open(ada, "/project/2/list");
  await tab.page.getByRole("link", { name: "Half typed" }).click();
  const draft = tab.page.getByPlaceholder("Leave a comment");
  await draft.fill("Not sent yet");
  await tab.page.getByLabel("Title", { exact: true }).fill("Fully typed");
  const asked = tab.page.waitForEvent("dialog");
  await tab.page.evaluate(() => void setTimeout(() => location.reload()));
  await (await asked).dismiss();
  await tab.page.goBack();
  await saved("SELECT title FROM issue WHERE id = $1", id).toEqual(["Fully typed"]);
  await tab.page.goto(`/issue/${id}`);
  expect(await draft.inputValue()).toBe("Not sent yet");
});

test("with no node in reach, counts and lists say that they are only the device's", async () => {
  const tab = await open(ada, "/project/2/list");
  await tab.page.locator("ul[aria-busy=false] .row").first().waitFor();
  await cutWhile(tab.page.context(), () => true);
  await tab.page.goto("/project/2/board");
  const column = tab.page.getByRole("region", { name: "Done" });
  await column
    .locator("header")
    .getByText(/^\d+ on this device$/)
    .waitFor();
  await column.getByText("That is all on this device").waitFor();
  await tab.page.getByRole("link", { name: "Dashboard" }).click();
  const months = tab.page.getByRole("region", { name: "Busiest months" });
  await months.getByText("This counts only what is on this device").waitFor();
});

test("the inbox has one row for each event, also for the assignment of a new issue", async () => {
  const [hers, his] = [await open(ada, "/project/2/board"), await open(ben, "/inbox")];
  await hers.page.locator(".card").first().waitFor();
  await hers.page.keyboard.press("c");
  await hers.page.getByPlaceholder("Issue title").fill("For Ben");
  await hers.pick("Assignee", "Ben Lindqvist");
  await hers.button("Create issue").click();
  await hers.button("Open").click();
  for (const body of ["One", "Two"]) await hers.comment(body);
  const rows = () => his.page.locator(".note", { hasText: "For Ben" }).locator("span.clip").allInnerTexts();
  await expect.poll(rows).toEqual(["Ada Okafor: Two", "Ada Okafor: One", "Ada Okafor assigned this to you"]);

  const key = await hers.page.locator(".heading .key").innerText();
  await hers.page.goto("/project/2/list");
  await hers.page.getByRole("searchbox").fill(` ${key.toLowerCase()} `);
  const found = () => expect.poll(() => hers.page.locator(".row a").allInnerTexts());
  await found().toEqual(["For Ben"]);
  await hers.page.getByRole("searchbox").fill(key.replace(/.*-/, "XYZ-"));
  await found().toEqual([]);
  await hers.page.getByRole("searchbox").fill(key.replace(/.*-/, ""));
  await found().toEqual(["For Ben"]);
});

test("offline changes of labels and watches are marked, and the list of users says why it is short", async () => {
  const tab = await open(ada, (await newIssue("Marked")).path);
  await tab.page.getByText("No comments yet").waitFor();
  await goOffline(tab);
  await tab.button("Watch this issue").click();
  await tab.button("Labels").click();
  await tab.page.getByRole("option").first().click();
  await marks(tab).toBe(2);
  await tab.page.keyboard.press("Escape");
  tab.page.removeAllListeners("console"); // the browser logs a failed request as an error
  await tab.page.route("**/api/people", (route) => route.abort());
  await tab.button("Switch user").click();
  await tab.page.getByText("Other users are listed once you are online").waitFor();
});

test("a draft that rests is not typing, and one that a tab has sent leaves the other", async () => {
  const { path } = await newIssue("Drafted");
  const [hers, his] = [await open(ada, path), await open(ben, path)];
  const other = await Tab.open(hers.page.context(), ada, path);
  const draft = (tab: Tab) => tab.page.getByPlaceholder("Leave a comment");
  const typing = his.page.getByText("is typing");
  await expect.poll(async () => (await draft(hers).pressSequentially("a"), typing.count())).toBe(1);
  await typing.waitFor({ state: "detached" });
  await expect.poll(() => draft(other).inputValue()).toMatch(/^a+$/);
  await hers.button("Comment").click();
  await expect.poll(() => draft(other).inputValue()).toBe("");
});

test("a picker finds a name without its accents", async () => {
  await world.sql("UPDATE person SET name = 'Zoë Quill' WHERE id = 3");
  const tab = await open(ada, (await newIssue("For Zoë")).path);
  await tab.button(/^Assignee/).click();
  await tab.page.getByRole("combobox").fill("zoe qui");
  await tab.page.getByRole("option", { name: "Zoë Quill" }).waitFor();
});

test("a notice says so while a write waits for the backend", async () => {
  const { id, path } = await newIssue("Locked");
  const tab = await open(ada, path);
  await world.sql("BEGIN");
  onTestFinished(async () => void (await world.sql("COMMIT")));
  await world.sql("SELECT FROM issue WHERE id = $1 FOR UPDATE", id);
  await tab.comment("Waiting");
  const notice = tab.page.getByText("Still saving · 1 change waiting");
  await notice.waitFor();
  await world.sql("COMMIT");
  await notice.waitFor({ state: "detached" });
});

test("Back returns to its place in a long list", async () => {
  const tab = await open(ada, "/project/2/list");
  const [list, row] = [tab.page.locator("main .scroll"), tab.page.locator(".row a").nth(120)];
  await expect.poll(() => list.evaluate((list) => (list.scrollTo(0, 1e6), list.scrollHeight))).toBeGreaterThan(5000);
  await row.scrollIntoViewIfNeeded();
  const top = () => list.evaluate((list) => new Promise((done) => requestAnimationFrame(() => done(list.scrollTop))));
  const before = await top();
  await row.click();
  await tab.page.getByLabel("Title", { exact: true }).waitFor();
  await tab.page.goBack();
  await expect.poll(top).toBe(before);
});

test("a wipe starts the user's other tab again", async () => {
  const tab = await open(ada, "/inbox");
  const other = await Tab.open(tab.page.context(), ada, "/inbox");
  await Promise.all([other.page.waitForEvent("load"), tab.pick("Switch user", "Wipe")]);
  for (const each of [tab, other]) await each.settled();
});

test("a fast clock does not date an edit tomorrow", async () => {
  const { id, path } = await newIssue("Early");
  const tab = await open(ada, path);
  await tab.page.clock.setSystemTime(Date.now() + 86_400_000);
  await tab.page.reload();
  await tab.settled();
  await tab.pick(/^Priority/, "Urgent");
  await saved("SELECT priority, updated_at < now() + '1 hour' FROM issue WHERE id = $1", id).toEqual(["4 true"]);
});

test("on a phone the status comes before the comments, and a long address stays in its card", async () => {
  const title = `https://example.com/${"x".repeat(150)}`;
  const tab = await open(ada, (await newIssue(title)).path);
  await tab.page.setViewportSize({ width: 390, height: 800 });
  await tab.page.locator("article .properties").waitFor();
  const [status, comments] = [tab.button(/^Status/), tab.page.getByRole("heading", { name: "Comments" })];
  expect((await status.boundingBox())!.y).toBeLessThan((await comments.boundingBox())!.y);
  await tab.page.goto("/project/2/board");
  const search = (await tab.page.getByRole("searchbox").boundingBox())!;
  expect(search.x + search.width).toBeLessThan(390);
  const card = tab.page.locator(".card", { hasText: title });
  expect(await card.evaluate((card) => [card.scrollWidth <= card.clientWidth, card.clientWidth < 390])).toEqual([
    true,
    true,
  ]);
});
