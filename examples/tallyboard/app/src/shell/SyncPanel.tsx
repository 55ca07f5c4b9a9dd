import { useStatus } from "@levada/react";
import { ChevronRight, ShieldX } from "lucide-react";
import { useEffect, useState } from "react";
import { client } from "../data/client.ts";
import { queries } from "../data/queries.ts";
import { tryForbiddenWrite } from "../data/writes.ts";

const connections = { online: "Live", connecting: "Connecting", offline: "Offline", stopped: "Stopped" };
const lights = {
  online: "good",
  complete: "good",
  stopped: "bad",
  refused: "bad",
  connecting: "",
  offline: "",
  partial: "",
  local: "",
};

function useInspection() {
  const [inspection, setInspection] = useState(() => client.inspect());
  useEffect(() => {
    const timer = setInterval(() => setInspection(client.inspect()), 250);
    return () => clearInterval(timer);
  }, []);
  return inspection;
}

/** How long the header's last change took to get here from Postgres, whose clock in the demo is this machine's. */
function useLag(online: boolean) {
  const [lag, setLag] = useState<number>();
  useEffect(() => {
    if (!online) return;
    let last = Date.now();
    return client.watch(queries.header).subscribe(({ data }) => {
      const changed = Date.parse(data?.updated_at ?? "");
      if (changed > last) setLag(Math.max(0, Date.now() - (last = changed)));
    });
  }, [online]);
  return online ? lag : undefined;
}

/** Picks the tests out of a query's text, which is enough to tell one from another. */
function describe(text: string, params: string): string {
  const values = JSON.parse(params);
  const tests = text.matchAll(/\["(\w+?)(?:_id)?","([^"]+)",\{"param":"(\w+)"\}\]/g);
  return Array.from(tests, ([, column, test, param]) => `${column} ${test} ${values[param!]}`).join(", ");
}

export function SyncPanel() {
  const { connection, pendingWrites, behindMs } = useStatus();
  const { rows, queries, leader } = useInspection();
  const measured = useLag(connection === "online");
  const lag = connection === "online" && behindMs > 1000 ? behindMs : measured;
  return (
    <section className="panel" aria-label="Sync">
      <header>
        <span className={`light ${lights[connection]}`} />
        <strong>{connections[connection]}</strong>
        <span className="clip faint">{leader ? "main tab" : "through another tab"}</span>
      </header>
      <dl>
        <div>
          <dt>Rows held</dt>
          <dd>{rows.toLocaleString("en")}</dd>
        </div>
        <div title="From the header's last commit in Postgres to this screen">
          <dt>Lag</dt>
          <dd>{lag === undefined ? "–" : lag < 1000 ? `${lag} ms` : `${(lag / 1000).toFixed(1)} s`}</dd>
        </div>
        <div>
          <dt>Pending</dt>
          <dd>{pendingWrites}</dd>
        </div>
      </dl>
      <details>
        <summary>
          <ChevronRight />
          {queries.length} open queries
        </summary>
        <ul>
          {queries.map(({ table, text, params, status }, i) => (
            <li key={i} title={`${status}\n${text}\n${params}`}>
              <span className={`light ${lights[status]}`} />
              <span className="clip">
                {table} <span className="faint">{describe(text, params)}</span>
              </span>
            </li>
          ))}
        </ul>
      </details>
      <button className="action" onClick={tryForbiddenWrite}>
        <ShieldX />
        Try a forbidden write
      </button>
    </section>
  );
}
