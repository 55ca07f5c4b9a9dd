import type { PagedResult, Result } from "@levada/client";
import { useStatus } from "@levada/react";
import { CircleCheck, CloudOff, TriangleAlert } from "lucide-react";
import { useEffect, useRef, type ReactNode } from "react";

interface EndlessProps {
  pages: PagedResult<unknown> & { loadMore: () => void };
  empty: string;
  children: ReactNode;
}

/** A list that asks for its next page well before the reader gets to the end. */
export function Endless({ pages, empty, children }: EndlessProps) {
  const end = useRef<HTMLDivElement>(null);
  const { data, status, hasMore, loadMore } = pages;
  useEffect(() => {
    if (!hasMore || status !== "complete") return;
    const observer = new IntersectionObserver((entries) => entries.at(-1)!.isIntersecting && loadMore(), {
      root: end.current!.closest(".scroll"),
      rootMargin: "600px",
    });
    observer.observe(end.current!);
    return () => observer.disconnect();
  }, [data.length, status, hasMore, loadMore]);

  return (
    <>
      <ul aria-busy={status === "partial"}>{children}</ul>
      <div ref={end}>{data.length === 0 ? <Nothing result={pages} empty={empty} /> : <Unsynced result={pages} />}</div>
    </>
  );
}

function Unsynced({ result }: { result: Result<unknown> }) {
  const { connection } = useStatus();
  return (
    result.status === "partial" && connection === "offline" && <p className="footnote">That is all on this device.</p>
  );
}

/** Says why there are no rows. Only a complete answer may claim that there are none. */
export function Nothing({ result, empty }: { result: Result<unknown>; empty: string }) {
  const { connection, error } = useStatus();
  if (result.reason)
    return (
      <div className="empty">
        <TriangleAlert />
        {result.reason.message}
      </div>
    );
  if (result.status === "complete")
    return (
      <div className="empty">
        <CircleCheck />
        {empty}
      </div>
    );
  if (connection === "offline" || error)
    return (
      <div className="empty">
        <CloudOff />
        Not on this device yet
      </div>
    );
  return null;
}
