/// Live queries and offline writes on your own Postgres. Begin with [Levada.open].
library;

export 'src/client.dart' show FailedWrite, Levada;
export 'src/error.dart';
export 'src/query.dart' show CompleteResult, PartialResult, Query, QueryResult, RefusedResult;
export 'src/row.dart' show SyncedRow;
export 'src/status.dart' show SyncStatus;
export 'src/types.dart' show Json, SqlType, Value;
export 'src/write.dart' show Held, Op, OpKind, Outcome, Rejected, Saved, Unknown, Write;
