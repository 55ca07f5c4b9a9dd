import type { ReactNode } from "react";

export const metadata = { title: "Todos", icons: "data:," };

export default function Layout({ children }: { children: ReactNode }) {
  return (
    <html lang="en">
      <body>
        <nav>
          Sign in as <a href="/sign-in?user=1">Ada</a> or <a href="/sign-in?user=2">Ben</a>
        </nav>
        {children}
      </body>
    </html>
  );
}
