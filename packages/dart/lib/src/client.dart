import 'dart:async';
import 'dart:convert';

import 'arguments.dart';
import 'error.dart';
import 'fields.dart';
import 'latest.dart';
import 'query.dart';
import 'row.dart';
import 'shown.dart';
import 'status.dart';
import 'worker.dart';
import 'write.dart';

/// For the lab, in a zone's values: a function that sees all that the core tells, and every frame.
const tracer = #levadaTracer;

/// One user's replica on this device. Use it in the isolate that opened it.
///
/// Its methods fail with a [LevadaException]. It keeps a program running until it is closed.
final class Levada {
  Levada._(this._token, this._onOutcome) : _trace = Zone.current[tracer] as void Function(Fields)?;

  final FutureOr<String> Function()? _token;
  final void Function(Outcome)? _onOutcome;
  final void Function(Fields)? _trace;
  final _started = Completer<void>();
  late final Worker _worker;

  final _status = Latest<SyncStatus>()..value = firstStatus;
  final _failed = Latest<List<FailedWrite>>()..value = const [];
  final _queries = <int, ({void Function(Fields) apply, void Function(Object?) close})>{};
  final _watched = <Future<int>, Query>{}; // by its id
  final _writes = <int, Completer<Outcome>>{};
  var _tokenCalls = 0; // only the latest counts

  /// Reads the user's store, and connects in the background to one of [urls]. It works offline.
  ///
  /// [user] is the `sub` of the tokens. [token] is called now, and again before each token expires. Without both, the
  /// client is signed out: it reads public tables, and cannot write.
  ///
  /// [directory] has a store for each user. If it is null, rows and unsent writes end with the client.
  /// [onOutcome] hears of every write, also those of earlier launches, and after a kill perhaps twice.
  /// With over 64 synced tables, name in [tables] those that you write before you have queried them.
  /// [resetIfDamaged] starts with an empty store where this would fail with `damaged`, and loses its unsent writes.
  /// [library] is the path of the native library, if the system would not find it.
  static Future<Levada> open({
    required List<String> urls,
    required String? directory,
    String? user,
    FutureOr<String> Function()? token,
    void Function(Outcome outcome)? onOutcome,
    List<String> tables = const [],
    bool resetIfDamaged = false,
    String? library,
  }) async {
    if ((user == null) != (token == null)) throw ArgumentError('give both user and token, or neither');
    if (user == '' || directory == '') throw ArgumentError('user and directory may be null, but not empty');
    final client = Levada._(token, onOutcome);
    final options = jsonEncode({
      'addrs': urls,
      'user': ?user,
      'directory': ?directory,
      'tables': tables,
      'reset_if_damaged': resetIfDamaged,
      if (client._trace != null) 'trace': true,
    });
    client._worker = await Worker.start(library, options, client._apply);
    client._started.complete();
    return client;
  }

  /// Gives the rows that the device has, and then each change. To listen opens the query, and to cancel closes it.
  ///
  /// The streams of equal queries are equal, so you may call this in a widget's `build`.
  Stream<QueryResult<R>> watch<R extends SyncedRow>(Query<R> query) => _Watch(this, query);

  /// Adds a page to each open [watch] of a paged query, once a node has sent it. However rows move, none is missed or
  /// shown twice. A watch that you open anew has one page.
  Future<void> loadMore(Query query) async {
    for (final MapEntry(key: id, :value) in _watched.entries.toList()) {
      if (value.request == query.request) await _ask({'do': 'more', 'query': await id});
    }
  }

  /// Is [watch] for rows that the device should have for offline use. Its results list none.
  Stream<QueryResult<R>> preload<R extends SyncedRow>(Query<R> query) => watch(query.preloading);

  /// Waits for a complete result, which only a node can give. Offline, take the first result of [watch].
  Future<List<R>> get<R extends SyncedRow>(Query<R> query) async {
    await for (final result in watch(query)) {
      switch (result) {
        case CompleteResult():
          return result.rows;
        case RefusedResult():
          throw result.error;
        case PartialResult():
      }
    }
    throw closedError;
  }

  /// Runs operations as one transaction, after all earlier writes and at most once.
  ///
  /// When this returns, the write is shown and survives a kill. [Write.outcome] says what Postgres made of it.
  Future<Write> write(List<Op> ops) => _track({'do': 'write', 'ops': ops});

  /// Is [write] for a mutator on your backend. Until it is settled, queries show the operations in [guess].
  ///
  /// [args] may hold JSON, a `Uint8List`, a `DateTime` (sent as a string), and a `BigInt` for each `bigint`.
  Future<Write> mutate(String name, Object? args, {List<Op> guess = const []}) async =>
      _track({'do': 'mutate', 'name': name, 'guess': guess}, spelled: '"args":${spellArguments(args)},');

  /// Gives an id for an insert whose key Postgres makes, so that other operations of the same write can refer to the row.
  Future<int> temporaryId() => _worker.call(jsonEncode({'do': 'new_id'}), (reply) => reply.count('id'));

  /// Whether an unsettled write names the row with this key. Ask again when [status] changes.
  Future<bool> isPending(String table, Map<String, Object?> key) =>
      _worker.call(jsonEncode({'do': 'is_pending', 'table': table, 'key': key}), (reply) => reply.flag('pending'));

  /// Waits until the device has every commit that was made before the call, such as one by your own API.
  Future<void> catchUp() async {
    final barrier = await _track({'do': 'catch_up'});
    if (await barrier.outcome case Rejected(:final error) || Held(:final error) || Unknown(:final error)) throw error;
  }

  SyncStatus get status => _status.value;

  /// The present status, and then each change.
  Stream<SyncStatus> get statusChanges => _status.stream;

  /// The rejected and held writes, oldest first. They stay in the store until you retry or discard them.
  List<FailedWrite> get failedWrites => _failed.value;

  /// The present list, and then each change.
  Stream<List<FailedWrite>> get failedWritesChanges => _failed.stream;

  /// Calls `token` now, as when the user's claims have changed. If that fails, [SyncStatus.tokenError] says why.
  Future<void> refreshToken() async {
    if (_token == null) return;
    final call = ++_tokenCalls;
    String? token;
    Object? failure;
    try {
      token = await _token();
    } catch (error) {
      failure = error;
    }
    if (call != _tokenCalls || _worker.ended != null) return;
    try {
      await _ask({'do': 'token', 'token': ?token});
    } on LevadaException catch (error) {
      failure ??= error;
    }
    if (failure != status.tokenError) _status.value = status.withTokenError(failure);
  }

  /// Hangs up, as when the app leaves the screen. Queries and writes go on working on the device.
  Future<void> pause() => _ask({'do': 'pause'});

  /// Connects at once, after [pause] or [SyncStatus.stopped].
  Future<void> resume() => _ask({'do': 'resume'});

  /// Connects anew, for when the device has changed its network.
  Future<void> networkChanged() => _ask({'do': 'network'});

  /// Deletes the user's store, and closes the client.
  ///
  /// If writes are pending or held, it fails with the code `unsaved` and changes nothing, unless [discardUnsaved] is set.
  Future<void> logout({bool discardUnsaved = false}) async {
    await _ask({'do': 'logout', 'discard': discardUnsaved});
    await close();
  }

  /// Ends all streams. Unsent writes stay in the store.
  Future<void> close() => _worker.close();

  Future<void> _ask(Fields request) => _worker.call(jsonEncode(request), (_) {});

  /// [spelled] has further fields as JSON, each with a comma after it.
  Future<Write> _track(Fields request, {String spelled = ''}) async =>
      _worker.call('{$spelled${jsonEncode(request).substring(1)}', (reply) {
        final id = reply.count('write');
        return Write(id, reply.list('ids'), (_writes[id] = Completer()).future);
      });

  void _follow<R extends SyncedRow>(Query<R> query, MultiStreamController<QueryResult<R>> listener) {
    // Requests keep their order, so the core knows which result the app had when it made a write.
    final confirmations = Expando<Fields>();
    final results = Latest<QueryResult<R>>((result) => _ask(confirmations[result]!).ignore());
    void apply(Fields event, List<R> before) {
      try {
        final result = query.apply(event..notePending(), before);
        confirmations[result] = {'do': 'handed', 'query': event['query'], 'result': event['result']};
        results.value = result;
      } catch (error) {
        results.close(error); // the app's own class of rows has thrown, which must stop no other event
      }
    }

    final opened = _worker.call('{"confirms":true,${query.request.substring(1)}', (first) {
      _trace?.call(first);
      apply(first, const []);
      _queries[first.count('query')] = (
        apply: (event) => results.isClosed ? null : apply(event, results.value.rows),
        close: results.close,
      );
      return first.count('query');
    });
    _watched[opened] = query;
    unawaited(opened.then((_) {}, onError: results.close));
    results.follow(
      listener,
      onCancel: () async {
        _watched.remove(opened);
        try {
          final id = await opened;
          _queries.remove(id);
          await _ask({'do': 'close', 'query': id});
        } on LevadaException {
          // It never opened, or has ended with the client.
        }
      },
    );
  }

  void _apply(Fields event) {
    _trace?.call(event);
    switch (event['event']) {
      case 'result':
        _queries[event['query']]?.apply(event);
      case 'status':
        _status.value = status.told(event);
      case 'kept':
        _failed.value = List.unmodifiable(event.list<Fields>('writes').map((write) => FailedWrite._(this, write)));
      case 'outcome':
        final outcome = readOutcome(event);
        _writes.remove(outcome.write)?.complete(outcome);
        if (_onOutcome != null) unawaited(_started.future.then((_) => _onOutcome(outcome)));
      case 'token':
        unawaited(_started.future.then((_) => refreshToken()));
      case 'ended' when status.ended == null:
        _status.value = status.endedBy(event['error']);
        _end(event.error()!);
    }
  }

  void _end(LevadaException why) {
    for (final query in _queries.values.toList()) {
      query.close(why.code == closedError.code ? null : why);
    }
    _writes
      ..forEach((id, write) => write.complete(Unknown(id, why)))
      ..clear();
    _status.close();
    _failed.close();
  }
}

final class _Watch<R extends SyncedRow> extends StreamView<QueryResult<R>> {
  _Watch(this._client, this._query) : super(Stream.multi((listener) => _client._follow(_query, listener)));

  final Levada _client;
  final Query<R> _query;

  @override
  bool operator ==(Object other) => other is _Watch<R> && other._client == _client && other._query == _query;

  @override
  int get hashCode => Object.hash(_client, _query);
}

/// A write that needs a person. Only the latest 10,000 rejected ones are kept.
final class FailedWrite {
  const FailedWrite._(this._client, this._fields);

  final Levada _client;
  final Fields _fields;

  /// Its [Write.id].
  int get id => _fields.count('write');
  LevadaException get error => _fields.error()!;

  /// It was not rejected, but a restore of Postgres has lost something that it rested on.
  bool get held => _fields.flag('held');

  /// An earlier try may have been applied, so look for its effect before you retry.
  bool get maybeSaved => _fields.flag('maybe_saved');

  /// Its contents are [ops], or else [mutator] and [args].
  List<Op> get ops => _fields.list<Fields>('ops').map(readOp).toList();
  String? get mutator => _fields['name'] as String?;
  Object? get args => decodeArguments(_fields['args']);

  /// Takes it off the list and queues it again. Retry in the list's order, so that temporary ids reach their rows.
  /// With [anyway], it drops the conditions of [Op.ifUnchanged].
  Future<Write> retry({bool anyway = false}) => _client._track({'do': 'retry', 'write': id, 'anyway': anyway});

  Future<void> discard() => _client._ask({'do': 'discard', 'write': id});
}
