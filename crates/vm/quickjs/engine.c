// QuickJS as a Hopwire guest. `load` runs a script's top level once. The memory that it leaves is
// the program's image, and each transaction is a call of `run` on a fresh copy of that.

#define SCRIPT_NAME "program"

#include <quickjs.c>

#include "fixes.h"
#include "sort.h"
#include "host.h"
#include "heap.h"
#include "places.h"
#include "lacking.h"
#include "types.h"
#include "decode.h"
#include "encode.h"
#include "schema.h"
#include "objects.h"

/// The only clock. A package may look at it as it loads, and is told that it is 1970.
double __rquickjs_host_now_us(void) {
    if (!is_loaded && !is_author_calling()) return 0;
    require_handler("the time");
    return host_now() * 1000.0;
}

/// A seed from the image would give every transaction the same numbers.
static JSValue js_math_random(JSContext *ctx, JSValueConst this, int count,
                              JSValueConst *argument) {
    static bool is_seeded;
    if (!is_loaded && is_author_calling()) require_handler("Math.random()");
    if (is_loaded && !is_seeded) ctx->random_state = host_seed() | 1, is_seeded = true;
    return js_float64((xorshift64star(&ctx->random_state) >> 11) * 0x1p-53);
}

NATIVE(callerName) {
    require_handler("caller()");
    return fetched_text(FETCH(host_caller_name));
}

NATIVE(callerRole) { return js_int32(host_caller_role()); }

NATIVE(now) {
    require_handler("the time");
    return JS_NewInt64(ctx, host_now());
}

NATIVE(requestTime) {
    require_handler("the time");
    return JS_NewInt64(ctx, host_request_time());
}

static Text shown(JSValue value) {
    Text text;
    if (!(text.bytes = JS_ToCStringLen(ctx, &text.length, value))) crash(JS_GetException(ctx));
    return text;
}

NATIVE(refuse) {
    Text code = shown(argument[0]),
         message = JS_IsUndefined(argument[1]) ? (Text){"", 0} : shown(argument[1]);
    host_refuse(code.bytes, code.length, message.bytes, message.length);
}

NATIVE(log) {
    Text line = shown(argument[0]);
    host_log(line.bytes, line.length);
    JS_FreeCString(ctx, line.bytes);
    return JS_UNDEFINED;
}

/// Promises that were rejected before anything had asked to hear of it.
static JSValue *rejected;
static int rejected_count;

static void note_rejection(JSContext *_, JSValueConst promise, JSValueConst reason, bool is_handled,
                           void *opaque) {
    if (!is_handled) *APPEND(rejected, rejected_count) = js_dup(promise);
}

/// Work that was left for later belongs to the same transaction, and so does its failure.
static no_inline JSValue settled(JSValue result) {
    JSContext *_;
    for (int ran; (ran = JS_ExecutePendingJob(ctx->rt, &_));)
        if (ran < 0) crash(JS_GetException(ctx));
    for (int i = 0; i < rejected_count; i++)
        if (!JS_VALUE_GET_OBJ(rejected[i])->u.promise_data->is_handled)
            crash(JS_PromiseResult(ctx, rejected[i]));
    if (!JS_IsPromise(result)) return result;
    if (JS_PromiseState(ctx, result) == JS_PROMISE_PENDING)
        trap("the program waits for something that never comes");
    if (JS_PromiseState(ctx, result) == JS_PROMISE_REJECTED) crash(JS_PromiseResult(ctx, result));
    return JS_PromiseResult(ctx, result);
}

/// Its arguments are a module's `hopwire.script` section. It replies with the schema.
void EXPORT(load)(void) {
    static const JSCFunctionListEntry natives[] = {
        METHOD(declareKind, 2),
        METHOD(declareMessage, 1),
        METHOD(declareProgram, 2),
        METHOD(get, 1),
        METHOD(find, 1),
        METHOD(at, 2),
        METHOD(prefetch, 2),
        METHOD(create, 2),
        METHOD(destroy, 1),
        METHOD(send, 3),
        METHOD(cancel, 1),
        METHOD(callerName, 0),
        METHOD(callerRole, 0),
        METHOD(now, 0),
        METHOD(requestTime, 0),
        METHOD(refuse, 2),
        METHOD(log, 1),
        METHOD(declareLackingHooks, 2),
        METHOD(declareLacking, 1),
    };
    int length = host_arguments(NULL, 0);
    struct {
        uint32_t span_count, file_bytes;
        Span spans[];
    } *section = calloc(1, length + 1);
    host_arguments(section, length);
    spans = section->spans;
    files = (char *)(spans + (span_count = section->span_count));
    const char *source = files + section->file_bytes;

    ctx = JS_NewContext(JS_NewRuntime());
    JS_SetHostPromiseRejectionTracker(ctx->rt, note_rejection, NULL);
    script_name = JS_NewAtom(ctx, SCRIPT_NAME);
    dbuf_init(&scratch);
    dbuf_claim(&scratch, 4096);
    prepare_objects();
    JSValue engine = JS_NewObject(ctx);
    JS_SetPropertyFunctionList(ctx, engine, natives, countof(natives));
    JS_DefinePropertyValueStr(ctx, ctx->global_obj, "__hopwire", engine, JS_PROP_CONFIGURABLE);

    settled(checked(
        JS_Eval(ctx, source, (char *)section + length - source, SCRIPT_NAME, JS_EVAL_TYPE_MODULE)));
    if (!entries) trap("the script declares no program");
    rejected_count = 0;
    seal_heap();
    is_loaded = true;
}

static no_inline void decode_call(const Message *message, JSValue given[2]) {
    given[0] = fetched_text(FETCH(host_id, ADDRESSED));
    if (!(is_creating = message->creates))
        given[0] = decode_object(ADDRESSED, message->kind, given[0], FETCH(host_fields, ADDRESSED));
    FETCH(host_arguments);
    cursor = scratch.buf;
    given[1] = decode_members(message->parameters);
}

static no_inline void encode_ending(const Message *message, JSValue addressed, JSValue result) {
    if (message->creates) encode_first_fields(ADDRESSED, message->kind, addressed, result);
    if (message->result) {
        scratch.size = 0;
        if (!encode_value(message->result, result)) encode_failure("the result");
        host_reply(scratch.buf, scratch.size);
    }
    encode_changes();
}

void EXPORT(run)(void) {
    if (!is_loaded || host_entry() >= message_count)
        trap("the module's script does not load; build it again");
    const Message *message = &messages[entries[host_entry()]];
    JSValue given[2];
    culprit = message->handler;
    decode_call(message, given);
    JSValue addressed = given[0],
            result = checked(JS_Call(ctx, message->handler, JS_UNDEFINED, 2, given));
    if (rejected_count || JS_IsJobPending(ctx->rt) || JS_IsPromise(result))
        result = settled(result);
    encode_ending(message, addressed, result);
}
