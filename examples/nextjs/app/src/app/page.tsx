import { prefetch } from "@levada/server";
import { headers } from "next/headers";
import { url } from "../levada.ts";
import { queries } from "../queries.ts";
import { schema } from "../schema.ts";
import { signedInUser, tokenFor } from "../session.ts";
import { Provider } from "./Provider.tsx";
import { Todos } from "./Todos.tsx";

export default async function Page() {
  const user = await signedInUser();
  if (!user) return <p>You are not signed in.</p>;

  const token = await tokenFor(user);
  const snapshot = await prefetch({ url, schema, user, token, headers: await headers(), queries: [queries.todos] });
  return (
    <Provider user={user} snapshot={snapshot}>
      <Todos />
    </Provider>
  );
}
