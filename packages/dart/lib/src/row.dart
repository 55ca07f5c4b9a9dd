import 'fields.dart';

/// One row of a result. `levada generate` writes subclasses that have a getter for each column and relation.
///
/// Rows are equal if their values are. One that a change does not touch stays the same object.
class SyncedRow {
  const SyncedRow(this.literals);

  /// By the names that the app knows, in the forms of native/json.md. Do not change them.
  final Map<String, Object?> literals;

  /// Whether the row has a value for a column, be that NULL. It has none if a rule hides the column, or if a pending
  /// write has left it to Postgres.
  bool has(String column) => literals.containsKey(column);

  /// The rows of one of a row's relations.
  static List<R> related<R>(SyncedRow row, String name, R Function(Map<String, Object?>) make) =>
      List.unmodifiable(row.literals.list<Fields>(name).map(make));

  @override
  bool operator ==(Object other) =>
      other is SyncedRow && other.runtimeType == runtimeType && _same(literals, other.literals);

  @override
  int get hashCode => Object.hashAllUnordered(literals.values.where((value) => value is! Map && value is! List));

  @override
  String toString() => '$runtimeType$literals';
}

bool _same(Object? a, Object? b) => switch ((a, b)) {
  _ when a == b => true,
  (final Fields a, final Fields b) =>
    a.length == b.length && a.keys.every((name) => b.containsKey(name) && _same(a[name], b[name])),
  (final List<Object?> a, final List<Object?> b) =>
    a.length == b.length && a.indexed.every((item) => _same(item.$2, b[item.$1])),
  _ => false,
};
