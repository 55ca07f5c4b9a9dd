import type { PagedResult, Result } from "@levada/client";
import { useStatus } from "@levada/react";
import { CircleCheck, CloudOff, TriangleAlert } from "lucide-react";
import { useEffect, useRef, type ReactNode } from "react";
import { useKeptScroll } from "./scroll.ts";

interface EndlessProps {
  pages: PagedResult<unknown> & { loadMore: () => void };
  empty: string;
  children: ReactNode;
}

/** A list that asks for its next page well before the reader gets to the end. */
export function Endless({ pages, empty, children }: EndlessProps) {
  const end = useRef<HTMLDivElement>(null);
  const { data, status, hasMore, loadMore } = pages;
  useKeptScroll(end);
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

/** Whether an answer is only what the device has, and no more is on its way. */
export function useCutOff({ status }: Result<unknown>): boolean {
  const { connection, error } = useStatus();
  return status === "partial" && (connection === "offline" || !!error);
}

function Unsynced({ result }: { result: Result<unknown> }) {
  return useCutOff(result) && <p className="footnote">That is all on this device.</p>;
}

/** Says why there are no rows. Only a complete answer may claim that there are none. */
export function Nothing({ result, empty }: { result: Result<unknown>; empty: string }) {
  const cutOff = useCutOff(result);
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
  if (cutOff)
    return (
      <div className="empty">
        <CloudOff />
        Not on this device yet
      </div>
    );
  return null;
}
