import 'dart:typed_data';

import 'fields.dart';
import 'types.dart';

// A field of the app's own that is named like a tag travels with a further $.
final _likeTag = RegExp(r'^\$+(bigint|bytes)$');

/// Spells a mutator's arguments as a backend reads them.
Object? encodeArguments(Object? value) => switch (value) {
  double(isFinite: false) => throw ArgumentError.value(value, 'args', 'JSON has no such number'),
  null || bool() || num() || String() => value,
  BigInt() => {r'$bigint': '$value'},
  Uint8List() => {r'$bytes': encodeBytes(value)},
  DateTime() => value.toUtc().toIso8601String(),
  Json() => encodeArguments(value.value),
  Iterable<Object?>() => value.map(encodeArguments).toList(),
  Map<Object?, Object?>() when value.keys.every((name) => name is String) => {
    for (final MapEntry(key: name, :value) in value.cast<String, Object?>().entries)
      _likeTag.hasMatch(name) ? '\$$name' : name: encodeArguments(value),
  },
  _ => throw ArgumentError.value(value, 'args', 'give JSON, a BigInt, a Uint8List or a DateTime'),
};

/// Reads a mutator's arguments, or what it returned.
Object? decodeArguments(Object? value) => switch (value) {
  {r'$bigint': final String digits} => BigInt.parse(digits),
  {r'$bytes': final String text} => decodeBytes(text),
  List<Object?>() => value.map(decodeArguments).toList(),
  Fields() => {
    for (final MapEntry(key: name, :value) in value.entries)
      name.startsWith(r'$$') && _likeTag.hasMatch(name) ? name.substring(1) : name: decodeArguments(value),
  },
  _ => value,
};
