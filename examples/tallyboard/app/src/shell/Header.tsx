import type { Status } from "@levada/client";
import { useKeptWrites, useQuery, useStatus } from "@levada/react";
import { Megaphone, Menu, Wifi, WifiOff } from "lucide-react";
import { useEffect, useState } from "react";
import { client } from "../data/client.ts";
import { queries } from "../data/queries.ts";

/** The hot row: one row of Postgres, on every user's screen. */
export function Header({ onMenu }: { onMenu(): void }) {
  const { data: company } = useQuery(queries.header);
  const status = useStatus();
  const kept = useKeptWrites().length;
  const offline = status.connection === "offline";
  const notice = noticeOf(status, useStalled());
  return (
    <header className="company">
      <button className="tool menu" aria-label="Menu" onClick={onMenu}>
        <Menu />
      </button>
      {kept > 0 && (
        <button className="badge" onClick={onMenu}>
          {kept} not saved
        </button>
      )}
      <Megaphone />
      <strong>{company?.name}</strong>
      <p className="grow clip" key={company?.headline}>
        {company?.headline}
      </p>
      {notice && (
        <span className="notice" role="status">
          {notice}
        </span>
      )}
      <button className="button" onClick={() => client.setOffline(!offline)}>
        {offline ? <Wifi /> : <WifiOff />}
        {offline ? "Go online" : "Go offline"}
      </button>
    </header>
  );
}

/** Whether writes have been pending for a few seconds, and none has ended, as when the backend does not answer. */
function useStalled(): boolean {
  const [stalled, setStalled] = useState(false);
  useEffect(() => {
    let [before, timer] = [0, undefined as ReturnType<typeof setTimeout> | undefined];
    const follow = ({ pendingWrites }: Status) => {
      if (pendingWrites < before || before === 0) {
        clearTimeout(timer);
        setStalled(false);
        if (pendingWrites > 0) timer = setTimeout(setStalled, 4000, true);
      }
      before = pendingWrites;
    };
    follow(client.status.current);
    const stop = client.status.subscribe(follow);
    return () => (stop(), clearTimeout(timer));
  }, []);
  return stalled;
}

function noticeOf(
  { connection, error, outdated, storageError, pendingWrites }: Status,
  stalled: boolean,
): string | undefined {
  const waiting =
    pendingWrites === 0 ? "" : ` · ${pendingWrites} ${pendingWrites === 1 ? "change" : "changes"} waiting`;
  if (outdated) return "Tallyboard has been updated: reload this page";
  if (connection === "stopped") return `Stopped: ${error?.message}`;
  if (connection === "offline") return `Offline${waiting}`;
  if (connection === "connecting" && error) return `Reconnecting${waiting}`;
  return storageError?.message ?? (stalled ? `Still saving${waiting}` : undefined);
}
