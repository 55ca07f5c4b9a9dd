import { signedInUser, tokenFor } from "../../../session.ts";

export async function GET() {
  const user = await signedInUser();
  return user ? new Response(await tokenFor(user)) : new Response("sign in first", { status: 401 });
}
