import type { Key, TableName } from "@levada/client";
import { useIsPending } from "@levada/react";
import { CloudUpload } from "lucide-react";
import type { schema } from "../data/schema.ts";

type Schema = typeof schema;

/** Marks a row that this device has changed, until Postgres has the change. */
export function Unsaved<T extends TableName<Schema>>({ table, row }: { table: T; row: Key<Schema, T> }) {
  return (
    useIsPending(table, row) && (
      <span className="unsaved" role="img" aria-label="Not saved yet" title="Not saved yet">
        <CloudUpload />
      </span>
    )
  );
}
