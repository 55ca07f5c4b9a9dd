import type { Status } from "@levada/client";
import { useQuery, useStatus } from "@levada/react";
import { Megaphone, Menu, Wifi, WifiOff } from "lucide-react";
import { client } from "../data/client.ts";
import { queries } from "../data/queries.ts";

/** The hot row: one row of Postgres, on every user's screen. */
export function Header({ onMenu }: { onMenu(): void }) {
  const { data: company } = useQuery(queries.header);
  const status = useStatus();
  const offline = status.connection === "offline";
  const notice = noticeOf(status);
  return (
    <header className="company">
      <button className="tool menu" aria-label="Menu" onClick={onMenu}>
        <Menu />
      </button>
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

function noticeOf({ connection, error, outdated, storageError, pendingWrites }: Status): string | undefined {
  const waiting =
    pendingWrites === 0 ? "" : ` · ${pendingWrites} ${pendingWrites === 1 ? "change" : "changes"} waiting`;
  if (outdated) return "Tallyboard has been updated: reload this page";
  if (connection === "stopped") return `Stopped: ${error?.message}`;
  if (connection === "offline") return `Offline${waiting}`;
  if (connection === "connecting" && error) return `Reconnecting${waiting}`;
  return storageError?.message;
}
