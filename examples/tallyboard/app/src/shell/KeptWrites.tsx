import type { FailedWrite } from "@levada/client";
import { useKeptWrites, useQuery } from "@levada/react";
import type { ReactNode } from "react";
import { Link } from "wouter";
import { queries } from "../data/queries.ts";
import { statuses } from "../data/schema.ts";
import { ignoreRestOfDoubleClick } from "../ui/clicks.ts";
import { issueOf, whatFailed, whyFailed } from "./failures.ts";

/** The changes that were held or rejected. They stay on the device until the user decides. */
export function KeptWrites() {
  const writes = useKeptWrites();
  if (writes.length === 0) return null;
  return (
    <section className="panel kept" aria-label="Unsaved changes" onClick={ignoreRestOfDoubleClick}>
      {writes.map((write) => (
        <Entry
          key={write.id}
          state={write.held ? "Held" : "Rejected"}
          what={whatFailed(write)}
          again={write.code === "changed" ? "Keep mine" : "Retry"}
          onRetry={() => write.retry({ anyway: write.code === "changed" })}
          onDiscard={() => write.discard()}
        >
          {whyFailed(write)}
          {write.maybeSaved && " It may be saved already, so look before you retry."}
          <Subject write={write} />
        </Entry>
      ))}
    </section>
  );
}

/** The issue as it is now, so that the user sees what "Keep mine" would replace. */
function Subject({ write }: { write: FailedWrite }) {
  const id = issueOf(write);
  const { data: issue } = useQuery(id === undefined ? undefined : queries.issue({ id }));
  if (!issue) return null;
  return (
    <>
      {" "}
      The issue is <Link href={`/issue/${issue.id}`}>“{issue.title}”</Link>
      {write.code === "changed" && `, and is now “${statuses[issue.status]}”`}.
    </>
  );
}

interface EntryProps {
  state: "Held" | "Rejected";
  what: string;
  again: string;
  onRetry(): unknown;
  onDiscard(): unknown;
  children: ReactNode;
}

function Entry({ state, what, again, onRetry, onDiscard, children }: EntryProps) {
  return (
    <div>
      <header>
        <span className={state === "Held" ? "light" : "light bad"} />
        <strong>{state}</strong>
      </header>
      <h3>{what}</h3>
      <p>{children}</p>
      <button className="action" onClick={() => onRetry()}>
        {again}
      </button>
      <button className="action" onClick={() => onDiscard()}>
        Discard
      </button>
    </div>
  );
}
