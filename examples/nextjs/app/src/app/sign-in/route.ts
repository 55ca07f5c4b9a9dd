import { cookies } from "next/headers";
import { redirect } from "next/navigation";

export async function GET(request: Request) {
  (await cookies()).set("user", new URL(request.url).searchParams.get("user") ?? "1", { httpOnly: true });
  redirect("/");
}
