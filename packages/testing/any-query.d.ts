/** The packages' tests make up their queries, and their nodes serve any. The demo app is checked without this. */
export {};

declare module "../client/src/query/query.ts" {
  interface Register {
    anyQuery: true;
  }
}

declare module "@levada/client" {
  interface Register {
    anyQuery: true;
  }
}
