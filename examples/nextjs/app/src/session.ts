/** Stands in for your sign-in library. It believes any cookie, so keep this app on loopback. */
import { SignJWT } from "jose";
import { cookies } from "next/headers";

export async function signedInUser(): Promise<string | undefined> {
  return (await cookies()).get("user")?.value;
}

export function tokenFor(user: string): Promise<string> {
  const secret = new TextEncoder().encode(process.env.JWT_SECRET);
  return new SignJWT({ sub: user }).setProtectedHeader({ alg: "HS256" }).setExpirationTime("1h").sign(secret);
}
