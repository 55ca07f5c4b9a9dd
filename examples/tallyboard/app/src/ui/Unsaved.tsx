import { useIsPending } from "@levada/react";
import { CloudUpload } from "lucide-react";

/** Marks a row that this device has changed, until Postgres has the change. */
export function Unsaved({ table, id }: { table: "issue" | "comment" | "attachment"; id: bigint }) {
  return (
    useIsPending(table, { id }) && (
      <span className="unsaved" role="img" aria-label="Not saved yet" title="Not saved yet">
        <CloudUpload />
      </span>
    )
  );
}
