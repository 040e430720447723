// The types that a script declares, in a form that is quick to walk.

/// The order is that of `SORTS` in the SDK's engine.ts.
typedef enum {
    BOOL,
    I32,
    I64,
    STRING,
    ID,
    ENUM,
    I128,
    DECIMAL,
    TIME,
    OPTIONAL,
    ARRAY,
    MAP,
    RECORD,
    TALLY
} Sort;

/// From the first millisecond of the year 1 to the last of 9999, which RFC 3339 and Python can spell.
#define TIME_MIN -62135596800000.0
#define TIME_MAX 253402300799999.0
#define DECIMAL_DIGITS_MAX 38

enum { TAG_NULL, TAG_FALSE, TAG_TRUE, TAG_INTEGER, TAG_STRING, TAG_ARRAY };

typedef struct Type Type;

typedef struct {
    JSAtom name;
    Type *type;
    /// Its default, encoded. Null if it has none.
    uint8_t *fallback;
    int fallback_length;
    /// A retired field, which the SDK names by a symbol. No copy of its object may carry its value.
    bool is_retired;
} Member;

struct Type {
    Sort sort;
    /// What is in an optional, an array or a map.
    Type *element;
    /// Of an enum's words or a record's members. For an array, the most elements.
    int count;
    Member *members;
    JSValue *words;
    /// How an id of the right kind begins.
    JSString *prefix;
    /// Of the objects that a record is decoded as.
    JSShape *shape;
    /// What a value must be, for messages.
    const char *expected;
};

/// The slots of `shape` start as undefined.
static JSObject *new_object(JSShape *shape, JSClassID class) {
    JSObject *object =
        JS_VALUE_GET_OBJ(JS_NewObjectFromShape(ctx, js_dup_shape(shape), class, NULL));
    for (int i = 0; i < shape->prop_count; i++) object->prop[i].u.value = JS_UNDEFINED;
    return object;
}

static inline JSValue value_of(JSObject *object) { return JS_MKPTR(JS_TAG_OBJECT, object); }
