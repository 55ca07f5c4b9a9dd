/** A small app on every hook, under StrictMode. It notes each render in which two copies of a row disagreed. */
import { createClient, type Client } from "@levada/client";
import { queryKey } from "@levada/client/binding";
import {
  Component,
  StrictMode,
  Suspense,
  memo,
  startTransition,
  useLayoutEffect,
  useState,
  type ReactNode,
} from "react";
import { flushSync } from "react-dom";
import { createRoot } from "react-dom/client";
import { q, schema } from "../../client/test/tracker.ts";
import {
  LevadaProvider,
  useFailedWrites,
  usePages,
  usePreload,
  useQuery,
  useStatus,
  useSuspenseQuery,
  useWrite,
} from "../src/index.ts";

declare module "../src/index.ts" {
  interface Register {
    client: Client<typeof schema>;
  }
}

const notes = { torn: 0, rendered: [] as string[], statuses: [] as string[] };
const project = (id: number) => q.issue.where("project_id", "=", id);

const Issue = memo(({ issue }: { issue: { id: bigint; title: string } }) => {
  useLayoutEffect(() => void notes.rendered.push(issue.title));
  return <li>{issue.title}</li>;
});

function List() {
  const { data } = useSuspenseQuery(project(1).limit(5).related("assignee"));
  return (
    <ul id="list">
      {data.map((issue) => (
        <Issue key={issue.id} issue={issue} />
      ))}
    </ul>
  );
}

/** Slow enough for React to yield, and so for the replica to change, between one copy and the next. */
function SlowStatus({ id }: { id: number }) {
  const { data } = useQuery(q.issue.where("id", "=", 200).where("status", ">=", -id).one());
  spin(8);
  useLayoutEffect(() => {
    if (new Set(Array.from(document.querySelectorAll(".status"), (e) => e.textContent)).size > 1) notes.torn++;
  });
  return <i className="status">{data?.status}</i>;
}

function spin(ms: number) {
  for (const end = performance.now() + ms; performance.now() < end;);
}

function Concurrent() {
  const [copies, setCopies] = useState(0);
  usePreload(project(2));
  return (
    <>
      <button onClick={() => startTransition(() => setCopies(8))}>transition</button>
      {Array.from({ length: copies }, (_, id) => (
        <SlowStatus key={id} id={id} />
      ))}
    </>
  );
}

function Forge() {
  const [failed, setFailed] = useState<string[]>([]);
  useFailedWrites(({ code }) => setFailed([...failed, code]));
  const [forge, { status }] = useWrite((client, id: number) =>
    client.insert("comment", { id, issue_id: 100, author_id: 2, body: "" }),
  );
  const { data } = useQuery(status === "idle" ? undefined : q.comment);
  const { connection, pendingWrites } = useStatus();
  return (
    <>
      <button onClick={() => forge(1)}>forge</button>
      <p id="write">{[connection, status, pendingWrites, data?.length ?? "skipped", ...failed].join(" ")}</p>
    </>
  );
}

function Paged() {
  const [id, setId] = useState(3);
  const { data, status, hasMore, loadMore } = usePages(project(id).limit(20));
  return (
    <>
      <button onClick={loadMore}>more</button>
      <button onClick={() => setId(4)}>switch</button>
      <p id="pages">{[status, data[0]?.id, data.length, hasMore].join(" ")}</p>
    </>
  );
}

function Refused() {
  useSuspenseQuery(q.person.limit(-1), { until: "complete" });
  return null;
}

function Complete() {
  const { status } = useSuspenseQuery(project(5), { until: "complete" });
  useLayoutEffect(() => void notes.statuses.push(status));
  return <p id="complete">{status}</p>;
}

class Boundary extends Component<{ children: ReactNode }, { code?: string }> {
  override state: { code?: string } = {};
  static getDerivedStateFromError = ({ code }: { code: string }) => ({ code });
  override render() {
    return this.state.code ? <p id="refused">{this.state.code}</p> : this.props.children;
  }
}

const app = {
  notes,
  client: undefined as unknown as Client<typeof schema>,
  giveToken(_token: string) {},
  /** Makes a write, and at once shows a page whose snapshot is later than the client's rows. */
  async writeAndNavigate() {
    const { client } = app;
    await client.fetch(project(5));
    const { position } = client.inspect();
    const answer = { data: [], position: { ...position, version: position.version + 1 } };
    const root = createRoot(document.body.appendChild(document.createElement("aside")));
    client.update("issue", { id: 500n, title: "mine" });
    flushSync(() =>
      root.render(
        <LevadaProvider
          client={client}
          snapshot={{ user: client.user, answers: { [queryKey(project(5).ast)]: answer } }}
        >
          <Suspense>
            <Complete />
          </Suspense>
        </LevadaProvider>,
      ),
    );
  },
  start(url: string[]) {
    const token = new Promise<string>((resolve) => (app.giveToken = resolve));
    app.client = createClient({ url, user: 1, token: () => token, schema });
    createRoot(document.body.appendChild(document.createElement("main"))).render(
      <StrictMode>
        <LevadaProvider client={app.client}>
          <Suspense fallback={<p id="list">loading</p>}>
            <List />
          </Suspense>
          <Boundary>
            <Suspense>
              <Refused />
            </Suspense>
          </Boundary>
          <Concurrent />
          <Forge />
          <Paged />
        </LevadaProvider>
      </StrictMode>,
    );
  },
};

declare global {
  var hooks: typeof app;
}
globalThis.hooks = app;
