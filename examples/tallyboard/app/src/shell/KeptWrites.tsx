import type { KeptWrite } from "@levada/client";
import { useKeptWrites } from "@levada/react";

/** Names a write by its mutator, or by its first operation, such as "update project". */
function describe({ mutator, ops }: KeptWrite): string {
  const first = Object(ops?.[0]);
  const verb = ["insert", "update", "upsert", "delete"].find((name) => name in first);
  return mutator ?? (verb ? `${verb} ${first[verb]}` : "a change");
}

/** The changes that were held or rejected. They stay on the device until the user has decided on each. */
export function KeptWrites() {
  const writes = useKeptWrites();
  if (writes.length === 0) return null;
  return (
    <section className="panel kept" aria-label="Unsaved changes">
      {writes.map((write) => (
        <div key={write.id}>
          <header>
            <span className={write.held ? "light" : "light bad"} />
            <strong>{write.held ? "Held" : "Rejected"}</strong>
            <span className="clip faint">{describe(write)}</span>
          </header>
          <p>
            {write.message}
            {write.maybeSaved && " It may be saved already, so look before you retry."}
          </p>
          <button className="action" onClick={() => write.retry()}>
            Retry
          </button>
          <button className="action" onClick={() => write.discard()}>
            Discard
          </button>
        </div>
      ))}
    </section>
  );
}
