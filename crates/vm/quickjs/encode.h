// From JavaScript to the host's encoding, in `scratch`. Nothing wraps, rounds or is converted.
//
// It reads only plain data, and never runs a getter: one that ran while objects were being saved
// could change an object that had been saved already. So `build` keeps asyncify out of every
// function named encode_*. Each answers false if the value does not fit.

/// What did not fit, and the way to it, which is written backwards as the encoders return.
static struct {
    const Type *type;
    JSValue value;
    char path[256];
} misfit;

static no_inline bool encode_misfit(const Type *type, JSValue value) {
    misfit.type = type;
    misfit.value = value;
    return false;
}

static no_inline bool encode_step(const char *format, ...) {
    char step[80], rest[sizeof misfit.path];
    va_list values;
    va_start(values, format);
    vsnprintf(step, sizeof step, format, values);
    snprintf(misfit.path, sizeof misfit.path, "%s%s", step, strcpy(rest, misfit.path));
    return false;
}

/// Ends the transaction, after an encoder has failed on a part of `whole`.
static no_inline _Noreturn void encode_failure(const char *whole) {
    JSValue value = misfit.value;
    const char *before = "", *after = "", *shown;
    if (JS_IsUninitialized(value)) shown = "a getter";
    else if (JS_IsProxy(value)) shown = "a proxy";
    else if (JS_IsSymbol(value)) shown = "a symbol";
    else if (!JS_IsObject(value)) shown = JS_ToCString(ctx, value);
    else
        before = "this ",
        shown = JS_AtomToCString(ctx, ctx->rt->class_array[JS_GetClassID(value)].class_name);
    if (JS_IsString(value)) before = after = "\"";
    if (JS_IsBigInt(value)) after = "n";
    trap("%s%s must be %s, not %s%.80s%s", whole, misfit.path, misfit.type->expected, before, shown,
         after);
}

static inline uint8_t *encode_room(size_t bytes) {
    if (unlikely(scratch.size + bytes > scratch.allocated_size)) dbuf_claim(&scratch, bytes);
    return scratch.buf + scratch.size;
}

static inline bool encode_tag(int tag) {
    *encode_room(1) = tag;
    scratch.size++;
    return true;
}

static bool encode_head(int tag, uint64_t number) {
    uint8_t *at = encode_room(11);
    for (*at++ = tag; number > 127; number >>= 7) *at++ = number | 128;
    *at++ = number;
    scratch.size = at - scratch.buf;
    return true;
}

static inline bool encode_integer(int64_t number) {
    return encode_head(TAG_INTEGER, (uint64_t)number << 1 ^ number >> 63);
}

static inline bool encode_bytes(const void *bytes, size_t length) {
    memcpy(encode_room(length), bytes, length);
    scratch.size += length;
    return true;
}

/// `JS_ToBigInt64` would wrap around in silence.
static inline bool fits_i64(JSValue value, int64_t *number) {
    if (JS_VALUE_GET_TAG(value) == JS_TAG_SHORT_BIG_INT)
        return *number = JS_VALUE_GET_SHORT_BIG_INT(value), true;
    if (JS_VALUE_GET_TAG(value) != JS_TAG_BIG_INT) return false;
    JSBigInt *big = JS_VALUE_GET_PTR(value);
    *number = big->len == 1 ? (int64_t)(int32_t)big->tab[0]
                            : (int64_t)(big->tab[0] | (uint64_t)big->tab[1] << 32);
    return big->len <= 2;
}

static bool fits_time(JSValue value, int64_t *milliseconds) {
    if (JS_GetClassID(value) != JS_CLASS_DATE) return false;
    JSValue held = JS_VALUE_GET_OBJ(value)->u.object_data;
    double time =
        JS_VALUE_GET_TAG(held) == JS_TAG_INT ? JS_VALUE_GET_INT(held) : JS_VALUE_GET_FLOAT64(held);
    return time >= TIME_MIN && time <= TIME_MAX && (*milliseconds = time, true);
}

/// In its one spelling: no sign on zero, and no zero that could be left out but for that of `0.5`.
static bool encode_decimal(const char *text, const char *end) {
    bool is_negative = *text == '-';
    const char *start = text + is_negative, *point = start + strspn(start, "0123456789");
    if (point == start) return false;
    if (point < end) {
        if (*point != '.' || point + 1 == end || point + 1 + strspn(point + 1, "0123456789") != end)
            return false;
        while (end[-1] == '0') end--;
        if (end == point + 1) end = point;
    }
    while (*start == '0' && start + 1 < point) start++;
    int digits = end - start - (point < end) - (*start == '0');
    is_negative &= digits > 0;
    return digits <= DECIMAL_DIGITS_MAX && encode_head(TAG_STRING, is_negative + end - start) &&
           encode_bytes("-", is_negative) && encode_bytes(start, end - start);
}

/// Half of a surrogate pair has no UTF-8, but QuickJS writes it as if it had.
static bool has_lone_surrogate(const char *text, size_t length) {
    for (size_t i = 0; i < length; i++)
        if ((uint8_t)text[i] == 0xed && (uint8_t)text[i + 1] >= 0xa0) return true;
    return false;
}

static no_inline bool encode_text(const Type *type, JSValue value) {
    size_t length;
    const char *text = JS_ToCStringLen(ctx, &length, value);
    bool is_ascii =
        JS_VALUE_GET_TAG(value) == JS_TAG_STRING && JS_VALUE_GET_STRING(value)->len == length;
    bool fits = is_ascii || !has_lone_surrogate(text, length);
    if (type->sort == ID)
        fits = !strncmp(text, (char *)str8(type->prefix), type->prefix->len) &&
               host_is_id(text, length);
    if (type->sort == DECIMAL) fits = encode_decimal(text, text + length);
    else fits = fits && encode_head(TAG_STRING, length) && encode_bytes(text, length);
    JS_FreeCString(ctx, text);
    return fits;
}

/// Undefined if there is no such property, and uninitialized if only JavaScript could tell. What
/// every object inherits, such as `constructor`, is nobody's data.
static JSValue plain_property(JSObject *object, JSAtom name) {
    JSObject *root = JS_VALUE_GET_OBJ(ctx->class_proto[JS_CLASS_OBJECT]);
    for (; object && object != root; object = object->shape->proto) {
        if (object->class_id == JS_CLASS_PROXY) return JS_UNINITIALIZED;
        JSProperty *property;
        JSShapeProperty *slot = find_own_property(&property, object, name);
        if (slot) return slot->flags & JS_PROP_TMASK ? JS_UNINITIALIZED : property->u.value;
    }
    return JS_UNDEFINED;
}

static bool encode_value(const Type *type, JSValue value);

static inline bool encode_member(const Member *member, JSValue value) {
    return encode_value(member->type, value) ||
           encode_step(".%s", JS_AtomToCString(ctx, member->name));
}

static bool is_record(JSValue value) {
    JSClassID class = JS_GetClassID(value);
    return class == JS_CLASS_OBJECT || class == JS_CLASS_ERROR;
}

/// End to end. Those that are left out get their defaults, and tallies are passed over.
static no_inline bool encode_members(const Type *record, JSValue value) {
    if (!is_record(value)) return encode_misfit(record, value);
    for (const Member *member = record->members; member < record->members + record->count;
         member++) {
        if (member->type->sort == TALLY) continue;
        JSValue given = member->is_retired ? JS_UNDEFINED
                                           : plain_property(JS_VALUE_GET_OBJ(value), member->name);
        if (JS_IsUndefined(given) && member->fallback)
            encode_bytes(member->fallback, member->fallback_length);
        else if (!encode_member(member, given)) return false;
    }
    return true;
}

static no_inline bool encode_array(const Type *type, JSObject *array) {
    JSValue length = array->prop[0].u.value;
    if (JS_VALUE_GET_TAG(length) != JS_TAG_INT || JS_VALUE_GET_INT(length) > type->count)
        return encode_misfit(type, value_of(array));
    encode_head(TAG_ARRAY, JS_VALUE_GET_INT(length));
    for (int i = 0; i < JS_VALUE_GET_INT(length); i++) {
        bool is_packed = array->fast_array && i < array->u.array.count;
        JSValue element =
            is_packed ? array->u.array.u.values[i] : plain_property(array, __JS_AtomFromUInt32(i));
        if (!encode_value(type->element, element)) return encode_step("[%d]", i);
    }
    return true;
}

typedef struct {
    const char *key;
    size_t length;
    JSValue value;
} Pair;

static int compare_keys(const void *one, const void *other, void *_) {
    const Pair *a = one, *b = other;
    return memcmp(a->key, b->key, min_uint32(a->length, b->length)) ?: (int)(a->length - b->length);
}

static no_inline bool encode_map(const Type *type, JSObject *map) {
    Pair *pairs = calloc(map->u.map_state->record_count, sizeof *pairs), *end = pairs;
    struct list_head *link;
    list_for_each(link, &map->u.map_state->records) {
        JSMapRecord *record = list_entry(link, JSMapRecord, link);
        if (record->empty) continue;
        if (!JS_IsString(record->key)) return encode_misfit(type, value_of(map));
        end->key = JS_ToCStringLen(ctx, &end->length, record->key);
        if (has_lone_surrogate(end->key, end->length)) return encode_misfit(type, value_of(map));
        end++->value = record->value;
    }
    rqsort(pairs, end - pairs, sizeof *pairs, compare_keys, NULL);
    encode_head(TAG_ARRAY, 2 * (end - pairs));
    for (Pair *pair = pairs; pair < end; pair++) {
        encode_head(TAG_STRING, pair->length);
        encode_bytes(pair->key, pair->length);
        if (!encode_value(type->element, pair->value))
            return encode_step(".get(\"%.60s\")", pair->key);
        JS_FreeCString(ctx, pair->key);
    }
    free(pairs);
    return true;
}

static inline bool encode_scalar(const Type *type, JSValue value) {
    int64_t number;
    switch (type->sort) {
    case BOOL:
        return JS_IsBool(value) && encode_tag(TAG_FALSE + JS_VALUE_GET_BOOL(value));
    case I32:
        if (JS_VALUE_GET_TAG(value) == JS_TAG_INT) return encode_integer(JS_VALUE_GET_INT(value));
        if (!JS_IsNumber(value)) return false;
        double real = JS_VALUE_GET_FLOAT64(value);
        return real >= INT32_MIN && real <= INT32_MAX && real == (int32_t)real &&
               encode_integer(real);
    case I64:
        return fits_i64(value, &number) && encode_integer(number);
    case TIME:
        return fits_time(value, &number) && encode_integer(number);
    case I128:
        if (JS_VALUE_GET_TAG(value) == JS_TAG_BIG_INT &&
            ((JSBigInt *)JS_VALUE_GET_PTR(value))->len > 4)
            return false;
        return JS_IsBigInt(value) && encode_text(type, value);
    case ENUM:
        for (int i = 0; i < type->count; i++)
            if (JS_IsStrictEqual(ctx, type->words[i], value)) return encode_text(type, value);
        return false;
    default:
        return JS_IsString(value) && encode_text(type, value);
    }
}

static no_inline bool encode_value(const Type *type, JSValue value) {
    if (type->sort == OPTIONAL) {
        if (JS_IsNull(value) || JS_IsUndefined(value)) return encode_tag(TAG_NULL);
        type = type->element;
    }
    if (type->sort < OPTIONAL) return encode_scalar(type, value) || encode_misfit(type, value);
    if (type->sort == RECORD)
        return encode_head(TAG_ARRAY, type->count) && encode_members(type, value);
    JSClassID class = JS_GetClassID(value);
    if (type->sort == ARRAY && class == JS_CLASS_ARRAY)
        return encode_array(type, JS_VALUE_GET_OBJ(value));
    if (type->sort == MAP && class == JS_CLASS_MAP)
        return encode_map(type, JS_VALUE_GET_OBJ(value));
    return encode_misfit(type, value);
}
