package io.flotilla.common.codec;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import io.flotilla.common.codec.RecordFormat.Component;
import io.flotilla.schema.FormatVersion;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Generates the {@link RecordFormat} of a record: one statement per component, without reflection
 * or boxing. journal/decisions/formats.md compares it with reflection and with a schema library.
 */
final class RecordFormatCompiler {
  /** {@code suffix} completes the names of the put and get methods of {@link ByteBuffer}. */
  private record Primitive(String suffix, Class<?> bufferType, int byteCount) {}

  private static final Map<Class<?>, Primitive> PRIMITIVES =
      Map.of(
          boolean.class, new Primitive("", byte.class, 1),
          short.class, new Primitive("Short", short.class, Short.BYTES),
          int.class, new Primitive("Int", int.class, Integer.BYTES),
          long.class, new Primitive("Long", long.class, Long.BYTES),
          double.class, new Primitive("Double", double.class, Double.BYTES));

  private final Class<?> type;
  private final List<Component> components;

  private RecordFormatCompiler(Class<?> type, List<Component> components) {
    this.type = type;
    this.components = components;
  }

  static RecordFormat compileFormat(Class<?> type, List<Component> components) {
    byte[] classBytes = new RecordFormatCompiler(type, components).generateClass();
    try {
      return (RecordFormat)
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(classBytes, true, MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass()
              .getConstructor(List.class)
              .newInstance(components);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot define a format: type=" + type.getName(), e);
    }
  }

  private byte[] generateClass() {
    return ClassFile.of()
        .build(
            ClassDesc.of(type.getName() + "$Format"),
            builder ->
                builder
                    .withSuperclass(describeType(RecordFormat.class))
                    .withMethodBody(
                        INIT_NAME,
                        describeMethod(void.class, List.class),
                        ACC_PUBLIC,
                        RecordFormatCompiler::generateConstructor)
                    .withMethodBody(
                        "getSize",
                        describeMethod(int.class, Object.class, int.class),
                        ACC_PUBLIC,
                        this::generateGetSize)
                    .withMethodBody(
                        "write",
                        describeMethod(void.class, Object.class, int.class, ByteBuffer.class),
                        ACC_PUBLIC,
                        this::generateWrite)
                    .withMethodBody(
                        "read",
                        describeMethod(Object.class, int.class, ByteBuffer.class),
                        ACC_PUBLIC,
                        this::generateRead)
                    .withMethodBody(
                        "getRequiredVersion",
                        describeMethod(int.class, Object.class),
                        ACC_PUBLIC,
                        this::generateGetRequiredVersion));
  }

  private static void generateConstructor(CodeBuilder code) {
    code.aload(code.receiverSlot()).aload(code.parameterSlot(0));
    code.invokespecial(
            describeType(RecordFormat.class), INIT_NAME, describeMethod(void.class, List.class))
        .return_();
  }

  private void generateGetSize(CodeBuilder code) {
    code.iconst_0();
    generateForEachValue(
        code,
        _ -> code.iconst_1().iadd(),
        index -> {
          Primitive primitive = PRIMITIVES.get(getComponentType(index));
          if (primitive != null) {
            code.loadConstant(primitive.byteCount);
          } else {
            loadFormat(code, index);
            loadComponent(code, index).iload(code.parameterSlot(1));
            invokeMethod(code, ValueFormat.class, "getSize", int.class, Object.class, int.class);
          }
          code.iadd();
        });
    code.ireturn();
  }

  private void generateWrite(CodeBuilder code) {
    int targetSlot = code.parameterSlot(2);
    generateForEachValue(
        code,
        presence -> {
          code.aload(targetSlot).loadConstant(presence);
          invokeMethod(code, ByteBuffer.class, "put", ByteBuffer.class, byte.class).pop();
        },
        index -> {
          Primitive primitive = PRIMITIVES.get(getComponentType(index));
          if (primitive != null) {
            loadComponent(code.aload(targetSlot), index);
            invokeMethod(
                    code,
                    ByteBuffer.class,
                    "put" + primitive.suffix,
                    ByteBuffer.class,
                    primitive.bufferType)
                .pop();
          } else {
            loadFormat(code, index);
            loadComponent(code, index).iload(code.parameterSlot(1)).aload(targetSlot);
            invokeMethod(
                code,
                ValueFormat.class,
                "write",
                void.class,
                Object.class,
                int.class,
                ByteBuffer.class);
          }
        });
    code.return_();
  }

  /**
   * Generates the control flow over the components that the version has. {@code presenceGenerator}
   * gets a presence byte, and {@code valueGenerator} the index of a component that is not null.
   */
  private void generateForEachValue(
      CodeBuilder code, IntConsumer presenceGenerator, IntConsumer valueGenerator) {
    for (int index = 0; index < components.size(); index++) {
      Component component = components.get(index);
      Label next = code.newLabel();
      if (component.isAdded()) {
        code.iload(code.parameterSlot(1)).loadConstant(component.sinceVersion()).if_icmplt(next);
      }
      if (!getComponentType(index).isPrimitive()) {
        Label present = code.newLabel();
        loadComponent(code, index).ifnonnull(present);
        if (component.nullable()) {
          presenceGenerator.accept(0);
          code.goto_(next).labelBinding(present);
          presenceGenerator.accept(1);
        } else {
          invokeWithIndex(code, "createNullException", RuntimeException.class, index)
              .athrow()
              .labelBinding(present);
        }
      }
      valueGenerator.accept(index);
      code.labelBinding(next);
    }
  }

  private void generateRead(CodeBuilder code) {
    code.new_(describeType(type)).dup();
    Class<?>[] parameterTypes = new Class<?>[components.size()];
    for (int index = 0; index < components.size(); index++) {
      parameterTypes[index] = getComponentType(index);
      generateReadComponent(code, index);
    }
    Label callStart = code.newBoundLabel();
    code.invokespecial(describeType(type), INIT_NAME, describeMethod(void.class, parameterTypes))
        .areturn();
    Label handler = code.newBoundLabel();
    code.exceptionCatch(callStart, handler, handler, CD_Throwable)
        .aload(code.receiverSlot())
        .swap();
    invokeMethod(
            code,
            RecordFormat.class,
            "createConstructorException",
            RuntimeException.class,
            Throwable.class)
        .athrow();
  }

  /** Leaves the component on the operand stack. */
  private void generateReadComponent(CodeBuilder code, int index) {
    Component component = components.get(index);
    Class<?> componentType = getComponentType(index);
    int versionSlot = code.parameterSlot(0);
    int sourceSlot = code.parameterSlot(1);
    Label absent = code.newLabel();
    if (component.isAdded()) {
      code.iload(versionSlot).loadConstant(component.sinceVersion()).if_icmplt(absent);
    }
    if (component.nullable()) {
      invokeMethod(code.aload(sourceSlot), ByteBuffer.class, "get", byte.class).ifeq(absent);
    }
    Primitive primitive = PRIMITIVES.get(componentType);
    if (primitive == null) {
      loadFormat(code, index).iload(versionSlot).aload(sourceSlot);
      invokeMethod(code, ValueFormat.class, "read", Object.class, int.class, ByteBuffer.class)
          .checkcast(describeType(componentType));
    } else {
      invokeMethod(
          code.aload(sourceSlot), ByteBuffer.class, "get" + primitive.suffix, primitive.bufferType);
      code.conversion(TypeKind.from(primitive.bufferType), TypeKind.from(componentType));
    }
    if (component.isAdded() || component.nullable()) {
      Label end = code.newLabel();
      code.goto_(end).labelBinding(absent);
      if (primitive == null) {
        invokeWithIndex(code, "getEmptyValue", Object.class, index)
            .checkcast(describeType(componentType));
      } else {
        code.iconst_0().conversion(TypeKind.INT, TypeKind.from(componentType));
      }
      code.labelBinding(end);
    }
  }

  private void generateGetRequiredVersion(CodeBuilder code) {
    code.loadConstant(FormatVersion.FIRST);
    for (int index = 0; index < components.size(); index++) {
      if (components.get(index).isExtended()) {
        loadComponent(code.aload(code.receiverSlot()).loadConstant(index), index);
        Class<?> componentType = getComponentType(index);
        if (componentType.isPrimitive()) {
          Class<?> box = MethodType.methodType(componentType).wrap().returnType();
          code.invokestatic(describeType(box), "valueOf", describeMethod(box, componentType));
        }
        invokeMethod(
            code, RecordFormat.class, "getComponentVersion", int.class, int.class, Object.class);
        code.invokestatic(
            describeType(Math.class), "max", describeMethod(int.class, int.class, int.class));
      }
    }
    code.ireturn();
  }

  private Class<?> getComponentType(int index) {
    return components.get(index).declaration().getType();
  }

  /** The record is the first parameter of the generated method. */
  private CodeBuilder loadComponent(CodeBuilder code, int index) {
    code.aload(code.parameterSlot(0)).checkcast(describeType(type));
    return invokeMethod(
        code, type, components.get(index).declaration().getName(), getComponentType(index));
  }

  private static CodeBuilder loadFormat(CodeBuilder code, int index) {
    return invokeWithIndex(code, "getFormat", ValueFormat.class, index);
  }

  private static CodeBuilder invokeWithIndex(
      CodeBuilder code, String name, Class<?> returnType, int index) {
    code.aload(code.receiverSlot()).loadConstant(index);
    return invokeMethod(code, RecordFormat.class, name, returnType, int.class);
  }

  private static CodeBuilder invokeMethod(
      CodeBuilder code,
      Class<?> owner,
      String name,
      Class<?> returnType,
      Class<?>... parameterTypes) {
    MethodTypeDesc descriptor = describeMethod(returnType, parameterTypes);
    return owner.isInterface()
        ? code.invokeinterface(describeType(owner), name, descriptor)
        : code.invokevirtual(describeType(owner), name, descriptor);
  }

  private static ClassDesc describeType(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }

  private static MethodTypeDesc describeMethod(Class<?> returnType, Class<?>... parameterTypes) {
    return MethodType.methodType(returnType, parameterTypes).describeConstable().orElseThrow();
  }
}
