import 'dart:convert';
import 'dart:typed_data';

import 'error.dart';
import 'row.dart';

/// A value for a column or a param that may be NULL. `Value(null)` is NULL, whereas a bare null leaves the argument out.
final class Value<T> {
  const Value(this.value);

  final T value;

  @override
  bool operator ==(Object other) => other is Value && other.value == value;

  @override
  int get hashCode => value.hashCode;

  @override
  String toString() => 'Value($value)';
}

/// The value of a `json` or `jsonb` column. `Json(null)` is JSON's null, and not SQL's.
final class Json {
  /// Takes what [jsonEncode] does.
  Json(Object? value) : text = jsonEncode(value);

  const Json.text(this.text);

  /// Has every digit, whereas [value] rounds what no `int` or `double` holds.
  final String text;

  Object? get value => jsonDecode(text);

  @override
  bool operator ==(Object other) => other is Json && other.text == text;

  @override
  int get hashCode => text.hashCode;

  @override
  String toString() => text;
}

/// Converts between Dart's values and those of native/json.md. Generated code calls this for you.
final class SqlType<T> {
  SqlType._(this._decode, [Object? Function(T)? encode]) : _encode = encode ?? ((value) => value);

  final T Function(Object) _decode;
  final Object? Function(T) _encode;

  static final boolean = SqlType._((literal) => literal as bool);
  static final integer = SqlType._((literal) => literal as int);
  static final float = SqlType<double>._(
    (literal) => literal is String ? double.parse(literal) : (literal as num).toDouble(),
    (value) => value.isFinite ? value : '$value',
  );
  static final text = SqlType._((literal) => literal as String);

  /// Dart has no decimal type, and a `double` would round.
  static final numeric = text;
  static final bytes = SqlType._((literal) => decodeBytes(literal as String), encodeBytes);
  static final json = SqlType<Json>._(
    (literal) => Json.text((literal as Map<String, Object?>)[r'$json'] as String),
    (value) => {r'$json': value.text},
  );

  /// A string, a number or a boolean, to compare with a part of a `jsonb` value.
  static final scalar = SqlType<Object>._((literal) => literal);

  /// Is read as midnight in UTC. It is written as the day that a [DateTime] shows, in whichever zone it is.
  static final date = _moment('T00:00:00Z', _day);

  /// Is read in UTC.
  static final timestamp = _moment('', (value) => '${_dayAndTime(value.toUtc())}Z');

  /// A `timestamp` without a time zone is read as if in UTC. It is written as the day and time that a [DateTime] shows.
  static final localTimestamp = _moment('', _dayAndTime);

  /// Since midnight.
  static final time = SqlType<Duration>._((literal) {
    final [hours, minutes, seconds] = (literal as String).split(':').map(num.parse).toList();
    return Duration(hours: hours as int, minutes: minutes as int, microseconds: (seconds * 1e6).round());
  }, (value) => '$value'.padLeft('00:00:00.000000'.length, '0'));

  /// Stand for Postgres's `infinity` and `-infinity`. They are the last and the first [DateTime].
  static final infinity = DateTime.utc(275760, 9, 13), minusInfinity = DateTime.utc(-271821, 4, 20);

  /// For an extension type of [String].
  static SqlType<E> label<E>() => SqlType._((literal) => literal as E);

  /// An array of one dimension. A list that was read keeps its lower bound when it is written.
  SqlType<List<T?>> get list => SqlType._((literal) {
    final items = (literal is Map ? literal[r'$array'] : literal) as List<Object?>;
    if (items.any((item) => item is List)) throw const FormatException('it has several dimensions');
    final list = List<T?>.unmodifiable(items.map((item) => item == null ? null : _decode(item)));
    if (literal is Map) _lowerBounds[list] = literal['lower'];
    return list;
  }, _encodeList);

  Object _encodeList(List<T?> list) {
    final items = list.map(encode).toList(), lower = _lowerBounds[list];
    return lower == null ? items : {r'$array': items, 'lower': lower};
  }

  Object? encode(T? value) => value == null ? null : _encode(value);

  T read(SyncedRow row, String column) =>
      readOrNull(row, column) ?? (throw _misfit(column, row.has(column) ? 'it is NULL' : 'the row lacks it'));

  /// Gives null if the row lacks the value, and otherwise the argument that writes it back.
  Value<T?>? readValue(SyncedRow row, String column) => row.has(column) ? Value(readOrNull(row, column)) : null;

  T? readOrNull(SyncedRow row, String column) {
    final literal = row.literals[column];
    try {
      return literal == null ? null : _decode(literal);
    } on FormatException catch (error) {
      throw _misfit(column, error.message);
    } on TypeError {
      throw _misfit(column, 'it has another type');
    }
  }

  LevadaException _misfit(String column, String why) => LevadaException(
    'bad_value',
    'cannot read "$column" as $T, since $why: after a migration run levada generate, or else read row.literals',
  );
}

final _lowerBounds = Expando<Object>();

SqlType<DateTime> _moment(String ending, String Function(DateTime) format) => SqlType._(
  (literal) => switch (literal as String) {
    'infinity' => SqlType.infinity,
    '-infinity' => SqlType.minusInfinity,
    _ => DateTime.tryParse(literal + ending) ?? (throw FormatException('no DateTime is $literal')),
  },
  (value) => switch (value) {
    _ when value.isAtSameMomentAs(SqlType.infinity) => 'infinity',
    _ when value.isAtSameMomentAs(SqlType.minusInfinity) => '-infinity',
    _ => format(value),
  },
);

String _digits(int number, [int width = 2]) => '${number.abs()}'.padLeft(width, '0');

String _day(DateTime t) {
  final year = t.year >= 0 && t.year <= 9999 ? _digits(t.year, 4) : (t.year < 0 ? '-' : '+') + _digits(t.year, 6);
  return '$year-${_digits(t.month)}-${_digits(t.day)}';
}

String _dayAndTime(DateTime t) =>
    '${_day(t)}T${_digits(t.hour)}:${_digits(t.minute)}:${_digits(t.second)}.'
    '${_digits(t.millisecond * 1000 + t.microsecond, 6)}';

String encodeBytes(Uint8List bytes) {
  const digits = '0123456789abcdef';
  final text = StringBuffer(r'\x');
  for (final byte in bytes) {
    text
      ..writeCharCode(digits.codeUnitAt(byte >> 4))
      ..writeCharCode(digits.codeUnitAt(byte & 15));
  }
  return text.toString();
}

Uint8List decodeBytes(String text) {
  if (!text.startsWith(r'\x')) throw const FormatException('it has another type');
  final bytes = Uint8List(text.length ~/ 2 - 1);
  for (var i = 0; i < bytes.length; i++) {
    bytes[i] = int.parse(text.substring(2 * i + 2, 2 * i + 4), radix: 16);
  }
  return bytes;
}
