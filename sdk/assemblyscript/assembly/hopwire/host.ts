// The host's functions. docs/guest-abi.md says what each does.

@external("hopwire", "arguments")
export declare function messageArguments(buffer: usize, room: i32): i32;
@external("hopwire", "caller_name")
export declare function callerName(buffer: usize, room: i32): i32;
@external("hopwire", "caller_role")
export declare function callerRole(): i32;
@external("hopwire", "now")
export declare function now(): i64;
@external("hopwire", "request_time")
export declare function requestTime(): i64;

@external("hopwire", "open")
export declare function open(id: usize, idLength: i32, at: usize, atLength: i32): i32;
@external("hopwire", "prefetch")
export declare function prefetch(id: usize, idLength: i32, at: usize, atLength: i32): void;
@external("hopwire", "id")
export declare function id(handle: i32, buffer: usize, room: i32): i32;
@external("hopwire", "fields")
export declare function fields(handle: i32, buffer: usize, room: i32): i32;
@external("hopwire", "create")
export declare function create(handle: i32): void;
@external("hopwire", "put")
export declare function put(handle: i32, fields: usize, length: i32): void;
@external("hopwire", "destroy")
export declare function destroy(handle: i32): void;

@external("hopwire", "tally_add")
export declare function tallyAdd(handle: i32, index: i32, delta: i64): void;
@external("hopwire", "tally_try_add")
export declare function tallyTryAdd(handle: i32, index: i32, delta: i64, min: i64, max: i64): bool;
@external("hopwire", "tally_value")
export declare function tallyValue(handle: i32, index: i32): i64;

@external("hopwire", "send")
export declare function send(
  target: usize,
  targetLength: i32,
  message: usize,
  messageLength: i32,
  values: usize,
  valuesLength: i32,
  due: i64,
): i32;
@external("hopwire", "cancel")
export declare function cancel(handle: i32): bool;

@external("hopwire", "reply")
export declare function reply(result: usize, length: i32): void;
@external("hopwire", "refuse")
export declare function refuse(code: usize, codeLength: i32, text: usize, textLength: i32): void;
