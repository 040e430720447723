// Takes the kinds and messages that the SDK declares while the script loads.

typedef struct {
    const char *name;
    int name_length;
    /// A record of plain fields and tallies. Its shape has the id before them.
    Type *fields;
} Kind;

typedef struct {
    const char *name;
    int kind;
    bool creates;
    /// `result` is null if there is none.
    Type *parameters, *result;
    JSValue handler;
} Message;

static Kind *kinds;
static Message *messages;
static int kind_count, message_count;
/// For each of the host's numbers, the message's place in `messages`.
static int *entries;

#define APPEND(list, count) (list = realloc(list, ++count * sizeof *list), &list[count - 1])

// What the SDK declares lasts as long as the image, so none of it is freed.
static JSValue property(JSValue object, const char *name) {
    return checked(JS_GetPropertyStr(ctx, object, name));
}
static JSValue element(JSValue list, int index) {
    return checked(JS_GetPropertyUint32(ctx, list, index));
}
static int integer(JSValue object, const char *name) {
    return JS_VALUE_GET_INT(property(object, name));
}

static Type *read_type(JSValue layout);

static void read_member(Member *member, JSValue declared) {
    member->name = JS_ValueToAtom(ctx, property(declared, "name"));
    member->is_retired = JS_IsSymbol(property(declared, "name"));
    member->type = read_type(property(declared, "layout"));
    JSValue fallback = property(declared, "fallback");
    if (JS_IsUndefined(fallback)) return;
    scratch.size = 0;
    if (!encode_value(member->type, fallback)) {
        encode_step("%s", JS_AtomToCString(ctx, member->name));
        encode_failure("the default of ");
    }
    member->fallback = memcpy(malloc(scratch.size), scratch.buf, scratch.size);
    member->fallback_length = scratch.size;
}

/// No field of a stored object can be deleted or made a getter, so each stays in its slot.
static JSShape *shape_for(const Type *record, bool is_stored) {
    JSValue model = JS_NewObject(ctx);
    if (is_stored) JS_DefinePropertyValueStr(ctx, model, "id", JS_NULL, JS_PROP_ENUMERABLE);
    for (const Member *member = record->members; member < record->members + record->count;
         member++) {
        int flags = (member->is_retired ? 0 : JS_PROP_ENUMERABLE) |
                    (member->type->sort == TALLY ? 0 : JS_PROP_WRITABLE) |
                    (is_stored ? 0 : JS_PROP_CONFIGURABLE);
        JS_DefinePropertyValue(ctx, model, member->name, JS_NULL, flags);
    }
    return JS_VALUE_GET_OBJ(model)->shape;
}

/// From the SDK's `Layout`.
static Type *read_type(JSValue layout) {
    Type *type = calloc(1, sizeof *type);
    type->sort = integer(layout, "sort");
    type->expected = JS_ToCString(ctx, property(layout, "expected"));
    JSValue of = property(layout, "of");
    if (type->sort == ID)
        type->prefix = JS_VALUE_GET_STRING(JS_NewString(ctx, JS_ToCString(ctx, of)));
    if (type->sort == OPTIONAL || type->sort == ARRAY || type->sort == MAP)
        type->element = read_type(of);
    if (type->sort == ARRAY) type->count = integer(layout, "most");
    if (type->sort == ENUM) {
        type->words = calloc(type->count = integer(of, "length"), sizeof(JSValue));
        for (int i = 0; i < type->count; i++) type->words[i] = element(of, i);
    }
    if (type->sort == RECORD) {
        type->members = calloc(type->count = integer(of, "length"), sizeof(Member));
        for (int i = 0; i < type->count; i++) read_member(&type->members[i], element(of, i));
        type->shape = shape_for(type, false);
    }
    return type;
}

static void require_loading(void) {
    if (entries)
        trap("kinds and messages are declared at the top level of a file, and not in a handler");
}

NATIVE(declareKind) {
    require_loading();
    const char *name = JS_ToCString(ctx, argument[0]);
    Type *fields = read_type(argument[1]);
    fields->shape = shape_for(fields, true);
    *APPEND(kinds, kind_count) = (Kind){name, strlen(name), fields};
    return js_int32(kind_count - 1);
}

NATIVE(declareMessage) {
    require_loading();
    JSValue declared = argument[0], result = property(declared, "result");
    Message message = {
        .name = JS_ToCString(ctx, property(declared, "name")),
        .kind = integer(declared, "kind"),
        .creates = JS_ToBool(ctx, property(declared, "creates")),
        .parameters = read_type(property(declared, "parameters")),
        .result = JS_IsUndefined(result) ? NULL : read_type(result),
        .handler = property(declared, "handler"),
    };
    *APPEND(messages, message_count) = message;
    return js_int32(message_count - 1);
}

/// Takes the schema as JSON, and the messages in its order.
NATIVE(declareProgram) {
    require_loading();
    entries = calloc(message_count, sizeof *entries);
    for (int i = 0; i < message_count; i++) entries[i] = JS_VALUE_GET_INT(element(argument[1], i));
    const char *json = JS_ToCString(ctx, argument[0]);
    host_reply(json, strlen(json));
    return JS_UNDEFINED;
}
