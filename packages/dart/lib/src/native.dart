import 'dart:convert';
import 'dart:ffi';
import 'dart:io';
import 'dart:isolate';

import 'error.dart';
import 'fields.dart';

typedef _Text = Pointer<Uint8>;

/// One client of levada.h. Its calls wait for the disk, so only the worker's isolate has one.
final class NativeClient implements Finalizable {
  /// [wake] is sent null when there are events. Unlike a callback, a port is safe to use after its isolate has died.
  NativeClient(String? path, String options, SendPort wake) : _library = _load(path) {
    final reply = _withText(options, (text) => _open(text, NativeApi.postCObject, wake.nativePort, _null)) as Fields;
    if (reply.error() case final error?) throw error;
    _handle = reply.count('client');
    // Flutter's hot restart ends isolates without warning, and the store must then be let go.
    _finalizer.attach(this, Pointer.fromAddress(_handle), detach: this);
  }

  final DynamicLibrary _library;
  late final int _handle;

  late final _open = _library
      .lookupFunction<_Text Function(_Text, Pointer, Int64, Pointer), _Text Function(_Text, Pointer, int, Pointer)>(
        'levada_open',
      );
  late final _call = _library.lookupFunction<_Text Function(UintPtr, _Text), _Text Function(int, _Text)>('levada_call');
  late final _events = _library.lookupFunction<_Text Function(UintPtr), _Text Function(int)>('levada_events');
  late final _close = _library.lookupFunction<Void Function(UintPtr), void Function(int)>('levada_close');
  late final _release = _library.lookupFunction<Void Function(_Text), void Function(_Text)>('levada_free');
  late final _finalizer = NativeFinalizer(_library.lookup('levada_close'));

  Fields call(String request) => _withText(request, (text) => _call(_handle, text)) as Fields;

  List<Object?> events() => _take(_events(_handle)) as List<Object?>;

  void close() {
    _finalizer.detach(this);
    _close(_handle);
  }

  Object? _withText(String text, _Text Function(_Text) use) {
    final bytes = utf8.encode(text);
    final copy = _calloc(bytes.length + 1, 1);
    if (copy == nullptr) throw const OutOfMemoryError();
    try {
      copy.asTypedList(bytes.length).setAll(0, bytes);
      return _take(use(copy));
    } finally {
      _free(copy);
    }
  }

  Object? _take(_Text text) {
    try {
      return _parser.convert(text.asTypedList(_strlen(text)));
    } finally {
      _release(text);
    }
  }
}

// A database whose encoding is SQL_ASCII may hold any bytes, and one such text must not stop all queries.
final _parser = const Utf8Decoder(allowMalformed: true).fuse(const JsonDecoder());

final _libc = Platform.isWindows ? DynamicLibrary.open('msvcrt.dll') : DynamicLibrary.process();
final _calloc = _libc.lookupFunction<_Text Function(Size, Size), _Text Function(int, int)>('calloc', isLeaf: true);
final _free = _libc.lookupFunction<Void Function(_Text), void Function(_Text)>('free', isLeaf: true);
final _strlen = _libc.lookupFunction<Size Function(_Text), int Function(_Text)>('strlen', isLeaf: true);

/// A Dart_CObject of all zeros is null. It is never freed, since the core may post it until a finalizer has run.
final _null = _calloc(64, 1);

DynamicLibrary _load(String? path) {
  path ??= switch (Platform.operatingSystem) {
    'ios' => null, // it is linked into the app
    'macos' => 'liblevada.dylib',
    'windows' => 'levada.dll',
    _ => 'liblevada.so',
  };
  try {
    return (path == null ? DynamicLibrary.process() : DynamicLibrary.open(path))..lookup<Void>('levada_open');
  } on ArgumentError catch (error) {
    throw LevadaException(
      'no_library',
      'put the native library in your app as docs/phones.md says, or give its path as `library`: ${error.message}',
    );
  }
}
