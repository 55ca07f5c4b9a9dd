/** The app in Chromium, and once in Firefox, against real nodes and Postgres. Each browser context is one device. */
import { execFileSync } from "node:child_process";
import { afterAll, afterEach, beforeAll, expect, onTestFinished, test } from "vitest";
import { click, startFirefox, texts } from "../../../../packages/testing/browsers.ts";
import { binary, root, untilWritesAreVisible } from "../../../../packages/testing/dev.ts";
import { startNetwork } from "../../../../packages/testing/network.ts";
import { ada, ben, cutWhile, startWorld, Tab, type World } from "./world.ts";

let world: World;

beforeAll(async () => {
  world = await startWorld({ nodes: 2, scale: 0.001 });
});

afterEach(() => expect(world.dev.output()).not.toContain("Not declared"));

afterAll(() => world?.stop());

async function newDevice(options: { proxy?: { server: string } } = {}) {
  const device = await world.browser.newContext({ baseURL: world.address, reducedMotion: "reduce", ...options });
  onTestFinished(() => device.close());
  return device;
}

/** Makes an issue of Ben's, and returns its page. */
async function newIssue(title: string) {
  const [{ id }] = await world.sql(
    "INSERT INTO issue (id, project_id, creator_id, assignee_id, title) VALUES (nextval('new_id'), 2, $1, $1, $2) RETURNING id",
    ben,
    title,
  );
  return { id: id as string, path: `/issue/${id}` };
}

async function savedComments(issue: string) {
  await world.sql(untilWritesAreVisible);
  const rows = await world.sql("SELECT body FROM comment WHERE issue_id = $1 ORDER BY created_at DESC", issue);
  return rows.map(({ body }) => body);
}

test("the app's schema is what levada generate writes", () => {
  const flags = ["--upstream", world.dev.upstream, "--config", `${world.dev.files}/levada.json`, "--check"];
  const check = (file: string) => execFileSync(binary, ["generate", ...flags, "--out", root + file], { stdio: "pipe" });
  check("examples/tallyboard/app/src/data/generated.ts");
  expect(() => check("examples/tallyboard/app/src/data/schema.ts")).toThrow("does not match");
});

test("the nodes' queries and rules are those that the app declares", () => {
  const app = `${root}examples/tallyboard/app`;
  const check = (...modules: string[]) =>
    execFileSync(binary, ["declare", ...modules, "--config", "../demo/declared.json", "--check"], {
      cwd: app,
      stdio: "pipe",
    });
  check("src/data/queries.ts", "src/data/rules.ts");
  expect(() => check("src/data/schema.ts")).toThrow("export const queries");
});

test("an issue shows who else has it open, and who is typing", async () => {
  const { path } = await newIssue("Agree on a date");
  const hers = await Tab.open(await newDevice(), ada, path);
  const his = await Tab.open(await newDevice(), ben, path);
  const viewer = hers.page.getByRole("list", { name: "Also here" }).getByRole("listitem");
  await viewer.waitFor();
  await his.page.getByPlaceholder("Leave a comment").fill("How about");
  await viewer.getByText("is typing").waitFor();
  await his.page.close();
  await viewer.waitFor({ state: "detached" });
});

test("two users see each other's work", async () => {
  const hers = await Tab.open(await newDevice(), ada, "/project/2/board");
  const his = await Tab.open(await newDevice(), ben, "/project/2/board");
  const column = (tab: Tab, name: string) => tab.page.getByRole("region", { name });

  for (const tab of [hers, his]) await column(tab, "In review").locator("ul[aria-busy=false]").waitFor();
  await hers.page.keyboard.press("c");
  await hers.page.getByPlaceholder("Issue title").fill("Water the plants");
  await hers.page.keyboard.press("Enter");
  await column(his, "To do").locator(".card", { hasText: "Water the plants" }).dragTo(column(his, "In review"));
  await column(hers, "In review").getByText("Water the plants").waitFor();
  const [inReview] = await world.sql("SELECT count(*) FROM issue WHERE project_id = 2 AND status = 2");
  await expect.poll(() => column(hers, "In review").locator("header .faint").innerText()).toBe(inReview.count);
  await column(hers, "In review").getByText("Water the plants").click();

  await his.page.getByRole("link", { name: "Inbox" }).click();
  await hers.pick(/^Assignee/, "Ben Lindqvist");
  await hers.comment("They look thirsty");
  for (const text of ["Ada Okafor assigned this to you", "Ada Okafor: They look thirsty"])
    await his.page.getByText(text).waitFor();
  const unread = () => world.sql("SELECT count(*) FROM notification WHERE person_id = 2 AND NOT read");
  const badge = () => his.page.getByRole("link", { name: "Inbox" }).locator(".badge").innerText();
  await expect.poll(async () => (await badge()) === (await unread())[0].count).toBe(true);
  await his.page.getByText("Water the plants").first().click();
  await his.comment("Done");
  await expect.poll(hers.comments).toEqual(["Done", "They look thirsty"]);

  await world.sql("UPDATE project SET headline = 'Cake in the kitchen' WHERE id = 1");
  for (const tab of [hers, his]) await expect.poll(tab.headline).toBe("Cake in the kitchen");

  hers.page.once("dialog", (dialog) => void dialog.accept());
  await hers.button("Delete issue").click();
  await his.page.getByText("This issue was deleted").waitFor();
});

test("the dashboard is Postgres's, and follows a comment at once while offline", async () => {
  const tab = await Tab.open(await newDevice(), ada, "/project/2/dashboard");
  const panel = (name: string, busy = false) => tab.page.getByRole("region", { name }).locator(`ol[aria-busy=${busy}]`);
  const lines = async (name: string, busy = false) =>
    (await panel(name, busy).locator("li").allInnerTexts()).map((text) => text.replaceAll(/\s+/g, " "));
  const expected = async (sql: string) =>
    (await world.sql(`${sql} LIMIT 8`)).map((row) => Object.values(row).join(" "));
  const open = "(SELECT * FROM issue WHERE project_id = 2 AND status < 3) issue";
  const discussed = () =>
    expected(`SELECT title, count(*) FROM ${open} JOIN comment ON issue_id = issue.id
      GROUP BY issue.id, title ORDER BY 2 DESC, issue.id`);
  const members = await expected(`SELECT name, count(*) FROM ${open}
    JOIN member ON (member.project_id, person_id) = (2, assignee_id) JOIN person ON person.id = person_id
    GROUP BY person.id ORDER BY 2 DESC, person.id`);
  const withoutAvatars = async () => (await lines("Most open issues")).map((line) => line.replace(/^\S+ /, ""));
  await expect.poll(withoutAvatars).toEqual(members);
  await expect.poll(() => lines("Most discussed")).toEqual(await discussed());
  const zone = await tab.page.evaluate(() => Intl.DateTimeFormat().resolvedOptions().timeZone);
  const months = await expected(`SELECT to_char(month, 'FMMonth YYYY'), count(*)
    FROM issue, date_trunc('month', timezone('${zone}', created_at)) month WHERE project_id = 2
    GROUP BY month ORDER BY 2 DESC, month`);
  await expect.poll(() => lines("Busiest months")).toEqual(months);

  const { id } = await newIssue("Tabs or spaces");
  await expect.poll(async () => (await tab.issues(panel("Waiting for a comment")))[0]).toBe(id);
  await world.sql(
    "INSERT INTO comment SELECT nextval('new_id'), $1, 2, $2, now(), 'Tabs' FROM generate_series(1, 500)",
    id,
    ben,
  );
  await expect.poll(async () => (await lines("Most discussed"))[0]).toBe("Tabs or spaces 500");
  expect(await tab.issues(panel("Waiting for a comment"))).not.toContain(id);

  await panel("Most discussed").getByText("Tabs or spaces").click();
  await tab.page.locator("ul[aria-busy=false] .comment").first().waitFor();
  await tab.button("Go offline").click();
  await tab.comment("Spaces");
  await tab.page.goBack();
  await expect.poll(async () => (await lines("Most discussed", true))[0]).toBe("Tabs or spaces 501");
  await tab.button("Go online").click();
  await tab.settled();
  await world.sql(untilWritesAreVisible);
  await expect.poll(() => lines("Most discussed")).toEqual(await discussed());
});

// The rules let any member write an issue's updated_at, and a Date cannot hold every time that Postgres can.
test("a time that a Date cannot hold does not blank the board", async () => {
  const { id } = await newIssue("Out of time");
  onTestFinished(async () => void (await world.sql("DELETE FROM issue WHERE id = $1", id)));
  await world.sql("UPDATE issue SET updated_at = 'infinity' WHERE id = $1", id);
  const tab = await Tab.open(await newDevice(), ada, "/project/2/board");
  await tab.page.getByText("Out of time").waitFor();
});

test("a filtered list scrolls to its end, and is Postgres's answer", async () => {
  const tab = await Tab.open(await newDevice(), ada, "/project/2/list");
  await tab.pick("Filter by label", "Feature");
  await tab.page.keyboard.press("Escape");
  const scrolled = async () => {
    await tab.page.locator("main .scroll").evaluate((list) => list.scrollTo(0, list.scrollHeight));
    return tab.issues();
  };
  for (const { text, patterns, fullPages } of [
    { text: "THE", patterns: ["\\mthe"], fullPages: 2 },
    { text: "THÉ s", patterns: ["\\mthe\\M", "\\ms"], fullPages: 1 },
  ]) {
    await tab.page.getByRole("searchbox").fill(text);
    const answer = await world.sql(
      `SELECT id FROM issue JOIN issue_label ON issue_id = id
      WHERE project_id = 2 AND label_id = 21 AND title ~* ALL ($1) ORDER BY updated_at DESC, id`,
      patterns,
    );
    expect(answer.length).toBeGreaterThan(50 * fullPages);
    await expect.poll(scrolled).toEqual(answer.map(({ id }) => id));
  }
});

test("two tabs share one socket and their pending writes, and either may die", async () => {
  const { id, path } = await newIssue("Two tabs");
  const device = await newDevice();
  const first = await Tab.open(device, ada, path);
  const second = await Tab.open(device, ada, path);
  for (const tab of [first, second]) await tab.page.getByText("No comments yet").waitFor();
  await expect.poll(() => [first.ownSockets.length, second.sockets.size]).toEqual([1, 0]);

  await second.button("Go offline").click();
  await expect.poll(first.panel).toMatch(/^Offline/);
  await first.comment("From the first");
  await expect.poll(second.comments).toEqual(["From the first"]);
  await second.comment("From the second");
  await expect.poll(first.comments).toEqual(["From the second", "From the first"]);
  await first.page.close();

  await expect.poll(second.panel).toContain("main tab");
  expect(await savedComments(id)).toEqual([]);
  await second.button("Go online").click();
  await second.settled();
  expect(await savedComments(id)).toEqual(["From the second", "From the first"]);
});

test("offline writes survive a reload that reaches no node, and apply once", async () => {
  const { id, path } = await newIssue("Offline");
  const device = await newDevice();
  let reachable = true;
  await cutWhile(device, () => !reachable);
  const tab = await Tab.open(device, ada, path);
  await tab.page.getByText("No comments yet").waitFor();

  await tab.button("Go offline").click();
  await expect.poll(tab.panel).toMatch(/^Offline/);
  reachable = false;
  await tab.comment("On a train");
  await tab.pick(/^Status/, "Done");
  await world.sql("UPDATE issue SET title = 'Renamed meanwhile' WHERE id = $1", id);
  await expect.poll(tab.panel).toMatch(/Pending\s+2\s/);
  await expect.poll(tab.storedWrites).toBe(2);

  await tab.page.reload();
  await expect.poll(tab.comments).toEqual(["On a train"]);
  await tab.button("Status: Done").waitFor();
  expect(await tab.page.getByLabel("Title").inputValue()).toBe("Offline");
  expect(await savedComments(id)).toEqual([]);

  reachable = true;
  await tab.button("Go online").click();
  await tab.settled();
  expect(await tab.page.getByLabel("Title").inputValue()).toBe("Renamed meanwhile");
  expect(await savedComments(id)).toEqual(["On a train"]);
  expect(await world.sql("SELECT status FROM issue WHERE id = $1", id)).toEqual([{ status: 3 }]);
  expect(await world.sql("SELECT person_id::int FROM notification WHERE issue_id = $1", id)).toEqual([
    { person_id: ben },
  ]);
});

test("with the network cut after a first visit, a new tab loads the app, shows its rows and takes a write", async () => {
  const { id, path } = await newIssue("No network");
  const network = await startNetwork();
  onTestFinished(network.close);
  const device = await newDevice({ proxy: network.proxy });
  const first = await Tab.open(device, ada, path);
  await first.comment("At the station");
  await expect.poll(() => savedComments(id)).toEqual(["At the station"]);
  await first.settled();
  await first.page.locator("html[data-offline-ready]").waitFor({ state: "attached" });
  await first.page.close();

  network.cut();
  const tab = new Tab(await device.newPage(), /WebSocket|vite|Failed to load resource/i);
  await (await device.newCDPSession(tab.page)).send("Network.clearBrowserCache");
  await tab.page.goto(path);
  await expect.poll(tab.comments).toEqual(["At the station"]);
  expect(await tab.page.getByLabel("Title").inputValue()).toBe("No network");
  await tab.comment("In a tunnel");
  await expect.poll(tab.storedWrites).toBe(1);
  expect(
    await tab.page.evaluate(() =>
      fetch("/api/people").then(
        () => "reached",
        () => "cut off",
      ),
    ),
  ).toBe("cut off");

  network.heal();
  await expect.poll(() => savedComments(id)).toEqual(["In a tunnel", "At the station"]);
});

test("in Firefox too, the app follows Postgres, and with the network cut it loads and takes a write", async () => {
  const { id, path } = await newIssue("No network in Firefox");
  const network = await startNetwork();
  const noCache = { "browser.cache.disk.enable": false, "browser.cache.memory.enable": false };
  const firefox = await startFirefox({ ...network.firefoxPreferences, ...noCache });
  onTestFinished(() => firefox.close().finally(network.close));
  const device = await firefox.newDevice();
  const first = await device.newTab();
  await first.goto(`${world.address}${path}?user=${ada}`);
  await texts(first, "html[data-offline-ready] textarea[placeholder^=Leave]").toHaveLength(1);
  const comment =
    "INSERT INTO comment (id, project_id, issue_id, author_id, body) VALUES (nextval('new_id'), 2, $1, $2, $3)";
  await world.sql(comment, id, ben, "At the station");
  await texts(first, ".comment p").toEqual(["At the station"]);
  await first.close();

  network.cut();
  const tab = await device.newTab();
  await tab.goto(world.address + path);
  await texts(tab, ".comment p").toEqual(["At the station"]);
  await tab.type("textarea[placeholder^=Leave]", "In a tunnel");
  await click(tab, "Comment");
  await texts(tab, ".comment p").toEqual(["In a tunnel", "At the station"]);
  await expect(tab.evaluate(() => fetch("/api/people").then(() => {}))).rejects.toThrow();

  network.heal();
  await expect.poll(() => savedComments(id)).toEqual(["In a tunnel", "At the station"]);
});

test("a rejected write is taken back, and never shows again", async () => {
  const device = await newDevice();
  const tab = await Tab.open(device, ben, "/project/2/activity");
  const sibling = await Tab.open(device, ben, "/project/2/activity");
  const headlines = (of: Tab) => async () => [await of.headline(), await of.page.getByLabel("Headline").inputValue()];
  const before = (await world.sql("SELECT headline FROM project WHERE id <= 2 ORDER BY id")).map((row) => row.headline);
  await expect.poll(headlines(tab)).toEqual(before);

  await tab.button("Go offline").click();
  await expect.poll(tab.panel).toMatch(/^Offline/);
  await tab.button("Try a forbidden write").click();
  await tab.page.getByLabel("Headline").fill("Ben is in charge");
  await tab.page.keyboard.press("Enter");
  await expect.poll(headlines(sibling)).toEqual(["Everyone gets Friday off", "Ben is in charge"]);

  await tab.button("Go online").click();
  await expect.poll(tab.toasts).toHaveLength(2);
  const toasts = await tab.toasts();
  for (const text of ["Only an admin", "not allowed"]) expect(toasts).toContainEqual(expect.stringContaining(text));
  for (const each of [tab, sibling]) await expect.poll(headlines(each)).toEqual(before);

  await sibling.page.close();
  await cutWhile(device, () => true);
  await tab.page.addInitScript(() => {
    // The list of rejected changes has their texts.
    const note = () =>
      document.querySelectorAll("main, .company").forEach((part) => (sessionStorage.shown += part.textContent));
    new MutationObserver(note).observe(document, { subtree: true, childList: true, characterData: true });
  });
  await tab.page.reload();
  await expect.poll(headlines(tab)).toEqual(before);
  const everShown: string = await tab.page.evaluate(() => sessionStorage.shown);
  expect(before.map((text) => everShown.includes(text))).toEqual([true, true]);
  expect(everShown).not.toMatch(/Friday off|in charge/);
  expect(await tab.panel()).toMatch(/Pending\s+0\s/);
});

test("held and rejected writes wait in every tab, to be retried or discarded", async () => {
  const { id, path } = await newIssue("Written during a restore");
  const device = await newDevice();
  const tab = await Tab.open(device, ben, path);
  await tab.button("Try a forbidden write").click();
  await expect.poll(tab.kept).toEqual(["RejectedHeadline “Everyone gets Friday off”"]);
  await tab.button("Go offline").click();
  await expect.poll(tab.panel).toMatch(/^Offline/);
  await tab.comment("Held back");
  await expect.poll(tab.panel).toMatch(/Pending\s+1\s/);

  const flags = ["--upstream", world.dev.upstream, "--config", `${world.dev.files}/levada.json`];
  for (const command of [["pause"], ["resume", "--rows-only", "--skip-ids", "0"]])
    execFileSync(binary, [...command, ...flags], { stdio: "pipe" });
  await tab.button("Go online").click();
  await expect.poll(tab.kept).toEqual(["RejectedHeadline “Everyone gets Friday off”", expect.stringMatching(/^Held/)]);
  await expect.poll(tab.comments).toEqual([]);

  const sibling = await Tab.open(device, ben, path);
  await expect.poll(sibling.kept).toHaveLength(2);
  await sibling.button("Discard").first().click();
  await expect.poll(tab.kept).toEqual([expect.stringMatching(/^Held/)]);
  await tab.button("Retry").click();
  await expect.poll(() => savedComments(id)).toEqual(["Held back"]);
  for (const each of [tab, sibling]) await expect.poll(each.kept).toEqual([]);
});

test("users on one device share nothing, and a wipe leaves nothing", async () => {
  const { path } = await newIssue("Only for the team");
  const device = await newDevice();
  const tab = await Tab.open(device, ada, path);
  await tab.page.getByLabel("Title").waitFor();

  await world.sql("DELETE FROM member WHERE project_id = 2 AND person_id = 3");
  await tab.pick("Switch user", "Carmen Silva");
  await tab.page.getByText("you are not in its project").waitFor();
  await tab.pick("Switch user", "Ada Okafor");
  await tab.page.getByLabel("Title").waitFor();

  await cutWhile(device, () => true);
  await Promise.all([tab.page.waitForEvent("load"), tab.pick("Switch user", "Wipe")]);
  await tab.page.getByText("Not on this device yet").waitFor();
  await expect.poll(tab.panel).toMatch(/Rows held\s+0\s/);
});

test("a wipe asks before it drops an unsaved change", async () => {
  const { id, path } = await newIssue("Not yet saved");
  const device = await newDevice();
  let cut = false;
  await cutWhile(device, () => cut);
  const tab = await Tab.open(device, ada, path);
  await tab.page.getByLabel("Title").waitFor();
  cut = true;
  await tab.page.reload();
  await tab.comment("Keep me");
  let asked = false;
  tab.page.once("dialog", (dialog) => void dialog.dismiss().then(() => (asked = true)));
  await tab.pick("Switch user", "Wipe");
  await expect.poll(() => asked).toBe(true);
  cut = false;
  await expect.poll(() => savedComments(id)).toEqual(["Keep me"]);
});

test("marking all as read covers those that the device does not hold", async () => {
  const { id } = await newIssue("Much discussed");
  await world.sql("INSERT INTO notification SELECT nextval('new_id'), $1, $2 FROM generate_series(1, 131)", ada, id);
  const unread = async () =>
    (await world.sql("SELECT count(*) FROM notification WHERE issue_id = $1 AND NOT read", id))[0].count;
  const tab = await Tab.open(await newDevice(), ada, "/inbox");
  await tab.page.getByText("Much discussed").first().waitFor();
  await tab.button("Mark all as read").click();
  await expect.poll(unread).toBe("0");
});

test("a board shows the filter of statuses that its list has set", async () => {
  const tab = await Tab.open(await newDevice(), ada, "/project/2/list");
  await tab.pick("Filter by status", "Done");
  await tab.page.getByRole("link", { name: "Board", exact: true }).click();
  await tab.page.getByRole("region", { name: "To do" }).waitFor();
  expect(await tab.button("Filter by status").allInnerTexts()).toEqual(["Done"]);
});

test("a new issue goes to the project of the issue that is open", async () => {
  const { id, path } = await newIssue("In her last project");
  const moved = await world.sql(
    "UPDATE issue SET project_id = (SELECT max(project_id) FROM member WHERE person_id = $1) WHERE id = $2 RETURNING project_id",
    ada,
    id,
  );
  const tab = await Tab.open(await newDevice(), ada, path);
  await tab.page.getByLabel("Title").waitFor();
  await tab.page.keyboard.press("c");
  await tab.page.getByPlaceholder("Issue title").fill("Its neighbour");
  await tab.page.keyboard.press("Enter");
  const saved = () => world.sql("SELECT project_id FROM issue WHERE title = 'Its neighbour'");
  await expect.poll(saved).toHaveLength(1);
  expect(await saved()).toEqual(moved);
});

test("a double click that creates an issue does not open the card behind the dialog", async () => {
  const tab = await Tab.open(await newDevice(), ada, "/project/2/board");
  await tab.page.locator(".card").first().waitFor();
  await tab.page.keyboard.press("c");
  await tab.page.getByPlaceholder("Issue title").fill("Clicked twice");
  await tab.page.locator("main").evaluate((main) => main.addEventListener("click", () => (main.id = "clicked")));
  await tab.button("Create issue").dblclick();
  expect(await tab.page.locator("#clicked").count()).toBe(0);
  await tab.page.locator(".card").getByText("Clicked twice").click();
  await tab.page.getByLabel("Title", { exact: true }).waitFor();
});

test("when its node dies, a tab moves to another, and what it had sent applies once", async () => {
  const { id, path } = await newIssue("A node dies");
  const tab = await Tab.open(await newDevice(), ada, path);
  await tab.comment("Before");
  await expect.poll(() => savedComments(id)).toEqual(["Before"]);
  await expect.poll(() => tab.ownSockets.length).toBe(1);
  const [socket] = tab.ownSockets;
  const doomed = world.dev.nodes.find(({ addr }) => addr === socket!.host)!;

  // A lock holds the next write inside its transaction, so the node dies without learning the outcome.
  await world.sql("BEGIN");
  await world.sql("SELECT FROM issue WHERE id = $1 FOR UPDATE", id);
  await tab.comment("During");
  await expect.poll(() => world.sql("SELECT FROM pg_locks WHERE NOT granted")).not.toEqual([]);
  process.kill(doomed.pid, "SIGKILL");
  await world.sql("COMMIT");
  await tab.comment("After");

  await tab.settled();
  await expect.poll(() => [...tab.sockets].map(({ host }) => host === doomed.addr)).toEqual([false]);
  expect(await savedComments(id)).toEqual(["After", "During", "Before"]);
  expect(await tab.comments()).toEqual(["After", "During", "Before"]);
  expect(await tab.toasts()).toEqual([]);
  await world.sql("UPDATE project SET headline = 'Still here' WHERE id = 1");
  await expect.poll(tab.headline).toBe("Still here");
});
