// From the host's encoding to JavaScript. The host has checked the bytes against the same types.
// Nothing here runs JavaScript, so `build` keeps asyncify out of every function named decode_*.

static const uint8_t *cursor;

static inline uint64_t decode_varint(void) {
    const uint8_t *at = cursor;
    uint64_t number = *at & 127;
    for (int shift = 7; *at++ > 127; shift += 7) number |= (uint64_t)(*at & 127) << shift;
    cursor = at;
    return number;
}

static JSValue decode_value(const Type *type);

static no_inline JSValue decode_members(const Type *record) {
    JSObject *object = new_object(record->shape, JS_CLASS_OBJECT);
    for (int i = 0; i < record->count; i++)
        object->prop[i].u.value = decode_value(record->members[i].type);
    return value_of(object);
}

static no_inline JSValue decode_array(const Type *element, int length) {
    JSObject *array = JS_VALUE_GET_OBJ(JS_NewArray(ctx));
    if (length) expand_fast_array(ctx, array, length);
    for (int i = 0; i < length; i++) {
        array->u.array.u.values[i] = decode_value(element);
        array->u.array.count++;
    }
    array->prop[0].u.value = js_int32(length);
    return value_of(array);
}

static no_inline JSValue decode_map(const Type *element, int length) {
    JSValue map = js_map_constructor(ctx, JS_UNDEFINED, 0, NULL, 0);
    for (int i = 0; i < length; i += 2) {
        JSValue pair[2] = {decode_value(&(Type){.sort = STRING})};
        pair[1] = decode_value(element);
        JS_FreeValue(ctx, js_map_set(ctx, map, 2, pair, 0));
        JS_FreeValue(ctx, pair[0]);
        JS_FreeValue(ctx, pair[1]);
    }
    return map;
}

static no_inline JSValue decode_value(const Type *type) {
    int tag = *cursor++;
    if (tag <= TAG_TRUE) return tag == TAG_NULL ? JS_NULL : js_bool(tag == TAG_TRUE);
    if (type->sort == OPTIONAL) type = type->element;
    uint64_t number = decode_varint();
    if (tag == TAG_INTEGER) {
        int64_t integer = number >> 1 ^ -(number & 1);
        if (type->sort == I64) return JS_NewBigInt64(ctx, integer);
        return type->sort == TIME ? JS_NewDate(ctx, integer) : js_int32(integer);
    }
    if (tag == TAG_STRING) {
        JSValue text = JS_NewStringLen(ctx, (const char *)cursor, number);
        cursor += number;
        return type->sort == I128 ? JS_StringToBigInt(ctx, text) : text;
    }
    if (type->sort == ARRAY) return decode_array(type->element, number);
    if (type->sort == MAP) return decode_map(type->element, number);
    if (type->sort != RECORD || number != type->count)
        trap("a stored value is not of its field's type");
    return decode_members(type);
}
