"use client";
import { useClient, useQuery, useStatus } from "@levada/react";
import { queries } from "../queries.ts";

export function Todos() {
  const client = useClient();
  const { data } = useQuery(queries.todos);
  const { connection } = useStatus();
  return (
    <main>
      {data.map(({ id, title, done }) => (
        <label key={id} style={{ display: "block" }}>
          <input type="checkbox" checked={done} onChange={() => client.update("todo", { id, done: !done })} />
          {title}
        </label>
      ))}
      <footer>{connection}</footer>
    </main>
  );
}
