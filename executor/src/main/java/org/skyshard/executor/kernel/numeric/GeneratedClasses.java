package org.skyshard.executor.kernel.numeric;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.function.Consumer;

/** Defines classes at run time. They are hidden, so a class is unloaded once nothing refers to its instance. */
public final class GeneratedClasses {
    private GeneratedClasses() {}

    /** Returns an implementation of an interface in the lookup's package, whose only abstract method has this body. */
    public static <T> T implementInterface(MethodHandles.Lookup lookup, Class<T> type, Consumer<CodeBuilder> body) {
        Method method = Arrays.stream(type.getMethods())
                .filter(candidate -> Modifier.isAbstract(candidate.getModifiers()))
                .findFirst()
                .orElseThrow();
        MethodTypeDesc descriptor = MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                .describeConstable()
                .orElseThrow();
        byte[] bytes = ClassFile.of()
                .build(
                        ClassDesc.of(type.getName() + "Implementation"),
                        builder -> builder.withInterfaceSymbols(ClassDesc.of(type.getName()))
                                .withMethodBody(
                                        ConstantDescs.INIT_NAME,
                                        ConstantDescs.MTD_void,
                                        ClassFile.ACC_PUBLIC,
                                        code -> code.aload(0)
                                                .invokespecial(
                                                        ConstantDescs.CD_Object,
                                                        ConstantDescs.INIT_NAME,
                                                        ConstantDescs.MTD_void)
                                                .return_())
                                .withMethodBody(method.getName(), descriptor, ClassFile.ACC_PUBLIC, body));
        try {
            return type.cast(lookup.defineHiddenClass(bytes, true)
                    .lookupClass()
                    .getConstructor()
                    .newInstance());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot define an implementation of " + type.getName(), e);
        }
    }
}
