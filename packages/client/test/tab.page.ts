/** A tab in a browser. */
import { indexedDBStorage } from "../src/storage/indexeddb.ts";
import { makeTab } from "./tab.ts";

let transactions = 0;
IDBDatabase.prototype.transaction = new Proxy(IDBDatabase.prototype.transaction, {
  apply(begin, db, args) {
    const tx: IDBTransaction = Reflect.apply(begin, db, args);
    transactions++;
    for (const end of ["complete", "abort"]) tx.addEventListener(end, () => transactions--);
    return tx;
  },
});

declare global {
  var whenNoTransaction: (action: () => void) => void;
}
globalThis.whenNoTransaction = (action) => (transactions === 0 ? action() : setTimeout(whenNoTransaction, 0, action));
globalThis.tab = makeTab(indexedDBStorage, WebSocket);
