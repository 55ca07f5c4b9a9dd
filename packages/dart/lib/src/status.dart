import 'error.dart';
import 'fields.dart';

/// How the client stands with its nodes.
final class SyncStatus {
  const SyncStatus._(this._event, this.tokenError);

  final Fields _event;

  /// What your `token` function threw, if its last call failed. It is called again after a while.
  final Object? tokenError;

  bool get connected => _event.flag('connected');
  bool get paused => _event.flag('paused');

  /// Those that are not settled yet.
  int get pendingWrites => _event.count('pending');

  /// Those that wait for a person after a restore. See `Levada.failedWrites`.
  int get heldWrites => _event.count('held');

  /// In bytes, of a large load that is under way. Both are 0 otherwise.
  ({int received, int total}) get progress =>
      (received: _event.object('progress').count('received'), total: _event.object('progress').count('total'));

  /// Why nodes refuse the user's tokens. The client goes on asking for others.
  LevadaException? get unauthorized => _event.error('unauthorized');

  /// Asks for a new version of the app: one of its queries is refused as `undeclared` or `old_schema`.
  LevadaException? get outdated => _event.error('outdated');

  /// Says that a restore has lost writes of this device (`ledger_behind`), or that Postgres has forgotten the device
  /// (`client_expired`). The client has gone on by itself. It stays set until the next launch.
  LevadaException? get notice => _event.error('notice');

  /// Why the client has given up. `Levada.resume` tries again.
  LevadaException? get stopped => _event.error('stopped');

  /// Why the client does no more, as when its disk is full. Open it again.
  LevadaException? get ended => _event.error('ended');

  @override
  String toString() => 'SyncStatus${{..._event, 'tokenError': ?tokenError}..remove('event')}';
}

const firstStatus = SyncStatus._({}, null);

extension Changing on SyncStatus {
  SyncStatus told(Fields event) => SyncStatus._(event, tokenError);
  SyncStatus withTokenError(Object? error) => SyncStatus._(_event, error);
  SyncStatus endedBy(Object? error) => told({..._event, 'connected': false, 'ended': error});
}
