// Stored objects. One id gives one JavaScript object, whose changes are saved when the handler
// ends.

#define ADDRESSED 0
#define TALLY_BITS 5

/// What the transaction holds under one of the host's handles.
typedef struct {
    /// Null until the program has been given it.
    JSObject *object;
    uint8_t kind;
    /// Whether another version of the program wrote it, with fewer or more fields than this one's.
    bool is_short, is_long;
    bool is_destroyed;
} Held;

static Held *held;
static int held_count, held_room;
static JSClassID tally_class;
static JSShape *tally_shape;
static JSAtom atom_min, atom_max;
/// While a `create` handler runs. The host has made its object, which has no fields yet.
static bool is_creating;

static Held *slot_for(int handle) {
    if (unlikely(handle >= held_room)) {
        held = realloc(held, 2 * handle * sizeof *held);
        memset(held + held_room, 0, (2 * handle - held_room) * sizeof *held);
        held_room = 2 * handle;
    }
    if (handle >= held_count) held_count = handle + 1;
    return &held[handle];
}

/// Makes the object from the first `length` bytes of `scratch`.
static no_inline JSValue decode_object(int handle, int kind, JSValue id, int length) {
    const Type *fields = kinds[kind].fields;
    JSObject *object = new_object(fields->shape, JS_CLASS_OBJECT);
    object->extensible = false;
    object->prop[0].u.value = js_dup(id);
    const uint8_t *end = (cursor = scratch.buf) + length;
    bool is_short = false;
    for (int i = 0, tallies = 0; i < fields->count; i++) {
        const Member *member = &fields->members[i];
        JSValue value;
        if (member->type->sort == TALLY) {
            JSObject *tally = new_object(tally_shape, tally_class);
            tally->extensible = false;
            tally->u.opaque = (void *)(handle << TALLY_BITS | tallies++);
            value = value_of(tally);
        } else if (likely(cursor < end)) {
            value = decode_value(member->type);
        } else {
            if (!(cursor = member->fallback))
                trap("%s was written without %s, which has no default", JS_ToCString(ctx, id),
                     JS_AtomToCString(ctx, member->name));
            value = decode_value(member->type);
            cursor = end, is_short = true;
        }
        object->prop[1 + i].u.value = value;
    }
    *slot_for(handle) =
        (Held){.object = object, .kind = kind, .is_short = is_short, .is_long = cursor < end};
    return js_dup(value_of(object));
}

static no_inline void encode_fields(const Held *slot) {
    const Type *fields = kinds[slot->kind].fields;
    const JSProperty *id = slot->object->prop;
    for (int i = 0; i < fields->count; i++)
        if (fields->members[i].type->sort != TALLY &&
            !encode_member(&fields->members[i], id[1 + i].u.value))
            encode_failure(JS_ToCString(ctx, id->u.value));
}

static void skip_value(void) {
    for (uint32_t left = 1; left; left--) {
        int tag = *cursor++;
        uint64_t number = tag > TAG_TRUE ? decode_varint() : 0;
        if (tag == TAG_STRING) cursor += number;
        if (tag == TAG_ARRAY) left += number;
    }
}

/// Fields that this version does not know are kept. Those that the object lacks are added only if
/// something has changed, or else reading an object would rewrite it.
static no_inline void encode_other_version(int handle, const Held *slot) {
    const Type *fields = kinds[slot->kind].fields;
    size_t stored = scratch.size = FETCH(host_fields, handle), known = 0;
    for (const Member *member = fields->members; member < fields->members + fields->count;
         member++) {
        if (member->type->sort == TALLY) continue;
        if (known == stored) encode_bytes(member->fallback, member->fallback_length);
        else cursor = scratch.buf + known, skip_value(), known = cursor - scratch.buf;
    }
    size_t before = scratch.size;
    encode_fields(slot);
    encode_room(stored - known);
    encode_bytes(scratch.buf + known, stored - known);
    size_t after = scratch.size - before;
    if (after != before || memcmp(scratch.buf, scratch.buf + before, before))
        host_put(handle, scratch.buf + before, after);
}

/// The host takes bytes that are already there for no change.
static void save(int handle) {
    const Held *slot = &held[handle];
    if (!slot->object || slot->is_destroyed) return;
    if (slot->is_short || slot->is_long) return encode_other_version(handle, slot);
    scratch.size = 0;
    encode_fields(slot);
    host_put(handle, scratch.buf, scratch.size);
}

/// An object that was destroyed, and its fields at that time.
typedef struct Remains {
    struct Remains *next;
    int handle, length;
    uint8_t fields[];
} Remains;

static Remains *remains;

static no_inline void encode_remains(int handle) {
    held[handle].is_destroyed = true;
    scratch.size = 0;
    encode_fields(&held[handle]);
    Remains *kept = malloc(sizeof *kept + scratch.size);
    *kept = (Remains){remains, handle, scratch.size};
    memcpy(kept->fields, scratch.buf, scratch.size);
    remains = kept;
}

/// A change to an object after its end would be lost in silence, so it is refused.
static no_inline void encode_changes(void) {
    for (int handle = 0; handle < held_count; handle++) save(handle);
    for (Remains *kept = remains; kept; kept = kept->next) {
        scratch.size = 0;
        encode_fields(&held[kept->handle]);
        if (scratch.size != kept->length || memcmp(scratch.buf, kept->fields, kept->length))
            host_destroy(kept->handle); // which the host refuses, in its own words
    }
}

static int64_t amount_of(JSValue value) {
    int64_t amount;
    if (likely(fits_i64(value, &amount))) return amount;
    if (JS_IsBigInt(value)) refuse("overflow", "an amount does not fit in 64 bits");
    trap("an amount must be a bigint, such as 5n");
}

/// Gives an object that the host has just created its first fields, and its tallies their first
/// values.
static no_inline JSValue encode_first_fields(int handle, int kind, JSValue id, JSValue given) {
    const Type *fields = kinds[kind].fields;
    scratch.size = 0;
    if (!encode_members(fields, given)) encode_failure(JS_ToCString(ctx, id));
    for (int i = 0, tally = 0; i < fields->count; i++) {
        if (fields->members[i].type->sort != TALLY) continue;
        JSValue first = plain_property(JS_VALUE_GET_OBJ(given), fields->members[i].name);
        if (!JS_IsUndefined(first)) host_tally_add(handle, tally, amount_of(first));
        tally++;
    }
    return decode_object(handle, kind, id, scratch.size);
}

typedef struct {
    const char *bytes;
    size_t length;
} Text;

static no_inline Text encode_argument(JSValue value, const char *what) {
    require_handler("a stored object");
    if (!JS_IsString(value)) {
        encode_misfit(&(Type){.expected = "a string"}, value);
        encode_failure(what);
    }
    Text text;
    text.bytes = JS_ToCStringLen(ctx, &text.length, value);
    return text;
}

static int kind_of(Text id) {
    for (int i = 0; i < kind_count; i++) {
        int length = kinds[i].name_length;
        if (length < id.length && id.bytes[length] == ':' &&
            !memcmp(id.bytes, kinds[i].name, length))
            return i;
    }
    refuse("foreign_kind", "%s is not of a kind that this program declares", id.bytes);
}

static no_inline JSValue decode_handle(int handle, Text text, JSValue id) {
    if (is_creating && handle == ADDRESSED) return JS_NULL;
    const Held *slot = slot_for(handle);
    if (slot->object) return slot->is_destroyed ? JS_NULL : js_dup(value_of(slot->object));
    int kind = kind_of(text), length = FETCH(host_fields, handle);
    return length < 0 ? JS_NULL : decode_object(handle, kind, id, length);
}

// The program may hop at each call of `host_open` below, and nowhere else.

NATIVE(get) {
    Text id = encode_argument(argument[0], "an id");
    int handle = host_open(id.bytes, id.length, NULL, 0);
    JSValue object = decode_handle(handle, id, argument[0]);
    if (JS_IsNull(object)) refuse("not_found", "%s does not exist", id.bytes);
    JS_FreeCString(ctx, id.bytes);
    return object;
}

NATIVE(find) {
    Text id = encode_argument(argument[0], "an id");
    JSValue object = decode_handle(host_open(id.bytes, id.length, NULL, 0), id, argument[0]);
    JS_FreeCString(ctx, id.bytes);
    return object;
}

NATIVE(at) {
    Text cut = encode_argument(argument[0], "a history identifier"),
         id = encode_argument(argument[1], "an id");
    // To the host, no bytes at all would mean the present.
    int handle = host_open(id.bytes, id.length, cut.bytes, max_int(cut.length, 1));
    JSValue object = decode_handle(handle, id, argument[1]);
    JS_FreeCString(ctx, id.bytes);
    JS_FreeCString(ctx, cut.bytes);
    return object;
}

NATIVE(prefetch) {
    Text id = encode_argument(argument[0], "an id"),
         cut = encode_argument(argument[1], "a history identifier");
    host_prefetch(id.bytes, id.length, cut.bytes, cut.length);
    JS_FreeCString(ctx, id.bytes);
    JS_FreeCString(ctx, cut.bytes);
    return JS_UNDEFINED;
}

NATIVE(create) {
    Text id = encode_argument(argument[0], "an id");
    int handle = host_open(id.bytes, id.length, NULL, 0), kind = kind_of(id);
    JS_FreeCString(ctx, id.bytes);
    host_create(handle);
    return encode_first_fields(handle, kind, argument[0], argument[1]);
}

NATIVE(destroy) {
    Text id = encode_argument(argument[0], "an id");
    int handle = host_open(id.bytes, id.length, NULL, 0);
    JS_FreeCString(ctx, id.bytes);
    host_destroy(handle);
    if (slot_for(handle)->object) encode_remains(handle);
    return JS_UNDEFINED;
}

NATIVE(cancel) {
    Text id = encode_argument(argument[0], "a letter's id");
    bool was_waiting = host_cancel(host_open(id.bytes, id.length, NULL, 0));
    JS_FreeCString(ctx, id.bytes);
    return js_bool(was_waiting);
}

/// Takes what `declareMessage` answered, the target, the arguments, and perhaps a date.
NATIVE(send) {
    const Message *message = &messages[JS_VALUE_GET_INT(argument[0])];
    Text to = encode_argument(argument[1], "an id");
    if (kind_of(to) != message->kind)
        trap("%s is a message for %s, and cannot be sent to %s", message->name,
             kinds[message->kind].name, to.bytes);
    int64_t due = -1;
    if (count > 3 && !fits_time(argument[3], &due))
        trap("a letter is due at a valid Date, before the year 10000");
    if (count > 3) due = max_int64(due, 0);
    scratch.size = 0;
    if (!encode_members(message->parameters, argument[2])) encode_failure("args");
    int handle = host_send(to.bytes, to.length, message->name, strlen(message->name), scratch.buf,
                           scratch.size, due);
    JS_FreeCString(ctx, to.bytes);
    return fetched_text(FETCH(host_id, handle));
}

static int mark_of(JSValue tally) {
    if (JS_GetClassID(tally) != tally_class) trap("a tally's method was called without its tally");
    return (int)JS_VALUE_GET_OBJ(tally)->u.opaque;
}

/// The handle and the index, as the host takes them.
#define TALLY_AT(mark) (mark) >> TALLY_BITS, (mark) % (1 << TALLY_BITS)

static JSValue native_value(JSContext *_, JSValueConst this) {
    int mark = mark_of(this);
    return JS_NewBigInt64(ctx, host_tally_value(TALLY_AT(mark)));
}

NATIVE(add) {
    int mark = mark_of(this);
    host_tally_add(TALLY_AT(mark), amount_of(argument[0]));
    return JS_UNDEFINED;
}

static int64_t bound_of(JSValue bounds, JSAtom name, int64_t none) {
    JSValue bound = plain_property(JS_VALUE_GET_OBJ(bounds), name);
    return JS_IsUndefined(bound) ? none : amount_of(bound);
}

NATIVE(tryAdd) {
    int mark = mark_of(this);
    if (!is_record(argument[1])) trap("tryAdd takes its bounds as an object, such as { min: 0n }");
    int64_t min = bound_of(argument[1], atom_min, INT64_MIN),
            max = bound_of(argument[1], atom_max, INT64_MAX);
    return js_bool(host_tally_try_add(TALLY_AT(mark), amount_of(argument[0]), min, max));
}

NATIVE(toPrimitive) { trap("a tally is no number or text; use its .value"); }

#define METHOD(name, length) JS_CFUNC_DEF(#name, length, native_##name)

static void prepare_objects(void) {
    static const JSCFunctionListEntry methods[] = {
        JS_CGETSET_DEF("value", native_value, NULL),
        METHOD(add, 1),
        METHOD(tryAdd, 2),
        JS_CFUNC_DEF("toJSON", 0, native_toPrimitive),
        JS_CFUNC_DEF("[Symbol.toPrimitive]", 0, native_toPrimitive),
        JS_PROP_STRING_DEF("[Symbol.toStringTag]", "Tally", 0),
    };
    JS_NewClass(ctx->rt, JS_NewClassID(ctx->rt, &tally_class),
                &(JSClassDef){.class_name = "Tally"});
    JSValue prototype = JS_NewObject(ctx);
    JS_SetPropertyFunctionList(ctx, prototype, methods, countof(methods));
    tally_shape = JS_VALUE_GET_OBJ(JS_NewObjectProtoClass(ctx, prototype, tally_class))->shape;
    atom_min = JS_NewAtom(ctx, "min");
    atom_max = JS_NewAtom(ctx, "max");
    held = calloc(held_room = 32, sizeof *held);
}
