import 'dart:collection';
import 'dart:convert';

import 'error.dart';
import 'fields.dart';
import 'row.dart';

const _cursorField = r'$cursor';

/// Those of a page's rows, by their literals. An app passes those on as values, so they have nothing else.
final _cursors = Expando<Object>();

/// A question for `Levada.watch`. `levada generate` writes a function that makes one, for each declared query.
final class Query<R extends SyncedRow> {
  /// Takes the JSON of a declaration or of an ordinary query, and `SyncedRow.new` or another maker of rows.
  ///
  /// With [knows], the JSON that native/json.md describes, rows keep those names and types whatever is migrated.
  Query(
    String declaration,
    this._makeRow, {
    Map<String, Object?> params = const {},
    List<int> filters = const [],
    int order = 0,
    int? limit,
    SyncedRow? after,
    String? knows,
  }) : _request = _open(declaration, knows, {
         'params': params,
         'filters': filters,
         'order': order,
         if (limit != null) 'limit': limit > 0 ? limit : throw ArgumentError.value(limit, 'limit', 'must be positive'),
         if (after != null) 'after': {...after.literals, _cursorField: ?_cursors[after.literals]},
       });

  Query._(this._request, this._makeRow);

  final R Function(Map<String, Object?>) _makeRow;
  final String _request;

  // The declaration is not decoded, which could round its numbers.
  static String _open(String declaration, String? knows, Fields choices) =>
      '{"do":"open","declaration":$declaration,"knows":$knows,${jsonEncode(choices).substring(1)}';

  @override
  bool operator ==(Object other) => other is Query<R> && other._request == _request && other._makeRow == _makeRow;

  @override
  int get hashCode => _request.hashCode;
}

extension Running<R extends SyncedRow> on Query<R> {
  String get request => _request;

  Query<R> get preloading => Query._('{"preload":true,${_request.substring(1)}', _makeRow);

  /// The result that an event makes of the rows before it.
  QueryResult<R> apply(Fields event, List<R> before) {
    final changed = <R>[];
    for (final part in event.list<Object>('rows')) {
      if (part case [final int from, final int count]) {
        changed.addAll(before.getRange(from, from + count));
      } else {
        _cursors[part as Fields] = part.remove(_cursorField);
        changed.add(_makeRow(part));
      }
    }
    final rows = UnmodifiableListView(changed);
    return switch (event['state']) {
      'complete' => CompleteResult(rows, hasMore: event.flag('more')),
      'refused' => RefusedResult(rows, event.error('reason')!),
      _ => PartialResult(rows, event.error('reason')),
    };
  }
}

/// What a query shows at one moment, with the pending writes on top.
sealed class QueryResult<R extends SyncedRow> {
  const QueryResult(this.rows);

  /// An aggregate has one for each group, or just one.
  final List<R> rows;
}

/// The rows that the device has. There may be others, so do not take an empty list for "none".
final class PartialResult<R extends SyncedRow> extends QueryResult<R> {
  const PartialResult(super.rows, [this.reason]);

  /// Why it takes long, if a node has said so.
  final LevadaException? reason;
}

/// All the rows, as of the last time that the device was connected.
final class CompleteResult<R extends SyncedRow> extends QueryResult<R> {
  const CompleteResult(super.rows, {this.hasMore = false});

  /// The query is paged and its last page is full, so `Levada.loadMore` may add rows.
  final bool hasMore;
}

/// A node will not run the query, or its rows do not fit the app's types. It is tried again for as long as it is watched.
final class RefusedResult<R extends SyncedRow> extends QueryResult<R> {
  const RefusedResult(super.rows, this.error);

  final LevadaException error;
}
