import 'arguments.dart';
import 'error.dart';
import 'fields.dart';
import 'row.dart';
import 'shown.dart';

enum OpKind { insert, update, upsert, delete }

/// A change to one row. `levada generate` writes functions that make these, such as `IssueTable.insert`.
final class Op {
  /// If Postgres makes the row's key, name that column as [serial].
  const Op.insert(this.table, this.row, {this.serial, this.types = const {}}) : kind = OpKind.insert, _condition = null;

  /// Is rejected if there is no such row.
  const Op.update(this.table, this.row, {this.types = const {}})
    : kind = OpKind.update,
      serial = null,
      _condition = null;
  const Op.upsert(this.table, this.row, {this.types = const {}})
    : kind = OpKind.upsert,
      serial = null,
      _condition = null;
  const Op.delete(this.table, this.row, {this.types = const {}})
    : kind = OpKind.delete,
      serial = null,
      _condition = null;
  const Op._(this.kind, this.table, this.row, this.serial, this.types, [this._condition]);

  final OpKind kind;
  final String table;

  /// The key and the columns to set, as in `SyncedRow.literals`.
  final Map<String, Object?> row;
  final String? serial;

  /// Those in Postgres for which the values were made, by column. If a migration changes one, a node can convert the value.
  final Map<String, String> types;

  final Fields? _condition;

  /// Has an update or a delete rejected as `changed`, if somebody else has changed these columns since the app was given them.
  ///
  /// That is in its latest result, unless [seen] is the row on which the write was made, such as a form's. A further call adds columns.
  Op ifUnchanged(List<String> columns, {SyncedRow? seen}) => Op._(kind, table, row, serial, types, {
    ...?_condition,
    'if_unchanged': [...?_condition?.list<String>('if_unchanged'), ...columns],
    if (seen != null) 'seen_row': {'row': seen.literals, 'types': types, 'pending': ?pendingIn[seen.literals]},
  });

  Map<String, Object?> toJson() => {
    kind.name: table,
    'row': row,
    'serial': ?serial,
    ...?_condition,
    if (types.isNotEmpty) 'types': {for (final column in row.keys) column: ?types[column]},
  };

  @override
  String toString() => '${kind.name} $table $row';
}

Op readOp(Fields op) {
  final kind = OpKind.values.firstWhere((kind) => op.containsKey(kind.name));
  return Op._(kind, op[kind.name] as String, op.object('row'), op['serial'] as String?, op.object('types').cast());
}

/// A write that is stored on the device, and shown in its queries.
final class Write {
  const Write(this.id, this.temporaryIds, this.outcome);

  /// Names it in its [Outcome] and among the failed writes, also after a restart.
  final int id;

  /// One for each insert whose key Postgres makes. Later writes may use them in place of the real ids.
  final List<int> temporaryIds;

  /// Waits for as long as the device is offline. It never throws.
  final Future<Outcome> outcome;
}

/// What became of a write. Queries show that by the time that you get it.
sealed class Outcome {
  const Outcome(this.write);

  /// Its [Write.id].
  final int write;
}

/// Postgres has committed it.
final class Saved extends Outcome {
  const Saved(super.write, {this.ids = const {}, this.value});

  /// The real ids, by the temporary ones.
  final Map<int, int> ids;

  /// What a mutator returned.
  final Object? value;
}

/// It was not applied, and is among the failed writes.
final class Rejected extends Outcome {
  const Rejected(super.write, this.error);

  final LevadaException error;
}

/// A restore of Postgres has lost something that it rested on. It is among the failed writes, for a person to decide.
final class Held extends Outcome {
  const Held(super.write, this.error);

  final LevadaException error;
}

/// It may or may not be applied. With the code `closed` it is still in the store, and the next client sends it.
final class Unknown extends Outcome {
  const Unknown(super.write, this.error);

  final LevadaException error;
}

Outcome readOutcome(Fields event) {
  final write = event.count('write');
  return switch (event['state']) {
    'saved' => Saved(
      write,
      ids: event.object('ids').map((temporary, real) => MapEntry(int.parse(temporary), real as int)),
      value: decodeArguments(event['value']),
    ),
    'rejected' => Rejected(write, event.error()!),
    'held' => Held(write, event.error()!),
    _ => Unknown(write, event.error()!),
  };
}
