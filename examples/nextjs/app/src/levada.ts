import { createClient } from "@levada/client";
import { schema } from "./schema.ts";

export const url = process.env.NEXT_PUBLIC_LEVADA_URL ?? "127.0.0.1:7700";

const token = () => fetch("/api/token").then((response) => response.text());
export const createAppClient = (user: string) => createClient({ url, schema, user, token });
