/** Where a node has said that the client belongs: the two nodes on which those who share its rows gather. It is only a hint. */

export interface Place {
  /** Behind a load balancer it leads to one of the two nodes, and the same text backwards leads to the other. */
  readonly piece?: string | undefined;
  readonly home?: string | undefined;
  readonly second?: string | undefined;
}

const backwards = (piece: string) => [...piece].reverse().join("");

/** Nodes are given by their index among the app's addresses. */
export function newPlace(urls: readonly string[]) {
  let told: Place | undefined;
  let piece = "";
  /** The nodes that the client has left since it was last live. */
  let left: number[] = [];

  return {
    /** The client has been told its place, so no node should send it there. */
    get placed(): boolean {
      return !!told;
    },

    /** What the next run should start from. */
    get toKeep(): Place | undefined {
      return piece ? { piece, home: told!.home, second: told!.second } : undefined;
    },

    take(place: Place): void {
      told = place;
      // It goes into every URL, so one that storage has damaged must not.
      const sound = /^[\w-]{1,32}$/.exec(`${place.piece ?? ""}`)?.[0] ?? "";
      if (sound !== backwards(piece)) piece = sound;
    },

    /** The first of the client's two nodes that is not the present one, and has not just failed it. */
    other(present: number): number | undefined {
      return [told?.home, told?.second]
        .map((host) => urls.findIndex((url) => url.split("/")[2] === host))
        .find((at) => at >= 0 && at !== present && !left.includes(at));
    },

    hasLeft: (at: number) => left.includes(at),

    /** The client gives up a node for another. */
    leave(present: number): void {
      if (!left.includes(present)) left.push(present);
      piece = backwards(piece);
    },

    markLive(): void {
      left = [];
    },

    /** The query of the URL for a dial of the present socket, or of a spare, which says what it is for. */
    query(spare?: string): string {
      const param = piece && `piece=${spare ? backwards(piece) : piece}`;
      return spare ? `?${spare}${param && "&"}${param}` : param && `?${param}`;
    },
  };
}
